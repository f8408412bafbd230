# One missing route kept a whole machine down

- **Found by:** a model's reading of `up`.
- **Symptom:** `up --no-wait` failed if one neighbor's machine had no route. With a route MTU below 576 it exited with 2, which the systemd unit never retries.
- **Cause:** `underlay_mtu: auto` took the minimum over all routes, and each had to be valid.
- **Fix:** `up` warns, and leaves that route out. The link finds its own size when the route returns.
- **Cost:** A mistyped address fails `up` only at its timeout, after the warning.
- **Test:** `test_machine_starts_without_a_usable_route_to_a_neighbor`.
