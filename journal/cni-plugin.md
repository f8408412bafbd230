# The CNI plugin

## Problem

Container runtimes attach networks through CNI. The stock plugin `ptp` worked inside a host's namespace that had `prefixes`, but those containers share one port, and their packets are forwarded ones, which cannot be paused.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where is the state? | An attachment ID in the port's record. That is written before the name and the device exist, and removed after them | A file of allocations, as in `host-local`: a second state that a kill, `netns delete` or `down` would leave behind |
| What identifies an attachment? | Network name, container ID and interface name | The last two, as in version 1.0.0: the `DEL` after an `ADD` that failed because the name was taken would remove another network's interface |
| How is a port allocated? | `ADD` holds a lock of its own from the choice to the attachment. `DEL` takes only the fabric's, and checks the ID again under it | One lock for both: a `DEL` waits up to `hold_timeout` for unsent packets. Trying ports in turn without a lock: quadratic in concurrent calls |
| What if `DEL` never comes? | The port is free once its namespace has ended, and is chosen after the unused ones | `GC` of version 1.1.0, which older runtimes never call |
| Is a dead ToR a failed `CHECK`? | Not while the holders keep the device open | Yes: a runtime may take a failure as permanent, and a crash costs only time |
| Which routes are in the result? | The default route | All: `apply` changes the others, and `CHECK` would then fail |
| Unknown keys | Error 2, except in `DEL` | Ignoring them: `host` for `hosts` would give any port |

## Checks

`tests/system/test_cni.py` follows the text of version 1.0.0. It kills `ADD` and `DEL` at each `rename`, `wait4`, `connect`, `umount2` and `unlink` that applies, and runs 10 concurrent calls on 8 ports.

`cnitool` 1.0.1 adds, checks and deletes two interfaces, chained with `tuning`, which changes the MAC address. Podman 4.3.1 loads the network, gets the result of `ADD` and releases the port again.
Its container did not start on the test machine, because crun refuses the hybrid cgroup layout.
Under containerd 1.6.20 and runc 1.1.5 one does (`bench/real_hosts/containerd`): it pings another host over IPv4 and IPv6, and its port is free afterwards.

`ADD` takes about 50 ms on a fabric of 8 hosts and 80 ms on one of 4,096. `DEL` takes 220 ms, nearly all [in the kernel](rails.md#why-down-is-slower).
