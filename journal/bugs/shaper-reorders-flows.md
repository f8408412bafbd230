# The shaper of a namespace reordered flows

- **Found by:** a model's independent test of host ports.
- **Symptom:** with no fault, a quarter of one UDP flow arrived late after its socket was reopened or connected. So did the outer flow of a VXLAN tunnel, a flow whose TTL changed, and fragmented TCP.
- **Cause:** the shaper's classes take turns, and its classifier read values that differ within a flow: the socket's random hash, the TTL, and the bytes of a later TCP fragment where ports would be.
- **Fix:** packets other than unfragmented TCP are hashed by addresses and protocol only. An eBPF filter recognizes forwarded packets by their input device instead of their TTL, and puts all TCP of raw sockets into one class.
- **Failed attempts:** none was built. Recognizing forwarded packets by their source address needs no eBPF, but a socket that is bound to one of the host's prefixes would lose packets instead of blocking. Keeping UDP ports needs a table of fragments, whose collisions would reorder.
- **Cost:** connected UDP sockets with one destination address now share a queue, as unconnected ones did, so a small flow waits for up to one send buffer of each other socket: 224 ms instead of 1.7 beside 8 elephants in a model's test. UDP that the host forwards with source NAT is now shaped.
- **Test:** `tests/system/test_tap_order.py`.

TCP keeps its classes, and no cost showed beyond the noise. These are three alternating runs of scripts in `bench/real_hosts`, on four cores of a machine that other builds and tests shared. The new build also has the in-order writes of [unwritten-tap-frames-delivered.md](unwritten-tap-frames-delivered.md).

| Script | Figure | 0.3.0 | With the fix |
|---|---|---|---|
| `tap_forwarding.py` | One flow, Gbit/s | 3.65 to 5.20 | 4.29 to 4.84 |
| `tcp_throughput.py` | Eight hosts, Gbit/s | 2.29 to 3.26 | 2.19 to 3.80 |
| `host_queue_delay.py` | Ping beside 32 flows, p99 in ms | 7.1 to 8.6 | 6.3 to 7.8 |
