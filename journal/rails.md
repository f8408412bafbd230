# Several ports in one namespace

## Problem

A training server has one NIC on each of several ToRs, its *rails*. `netns add --attach` refused a second port, because Linux routes by destination: a reply from the second port's address left by the first,
and that ToR refused it as `invalid_source` (3 of 3 pings with two `taps` devices). A rail-optimized topology and its job needed a script, which could not leave out the traffic within a server.

## Topology

A server is a list of hosts, indexed by rail. A port stays a host, so the switch, the simulator and the flow files know nothing of servers. Placement moves a server's ToRs together, since a namespace is on one machine.

## Routing

| Option | Outcome |
|---|---|
| Let each ToR accept all addresses of a server | Not built. All replies would leave by one rail, so four rails would carry what one does, and its ToR would stop them all |
| `from ADDRESS lookup TABLE`, with the fabric's routes in each table | Not built. The rule comes before the main table, so the table's default route would capture what a border host sends to its uplink, or a node to its pods. The manual promises that a namespace's own routes win |
| The same rules after the main table | Not built. A container's own default route would capture the fabric's traffic |
| **`lookup main suppress_ifgroup GROUP`, then `from SOURCE lookup TABLE`** | The main table decides whether a packet enters the fabric, and the source by which port. Each table is one default route, so prefixes that move change no table. Strict `rp_filter` passes |

A socket without a source would still take the first port for every distant rack, and stop with that ToR. So each port also has a route for each rack of its rail.
All ports' other routes have one metric and are appended, so Linux takes the first, and the next when that device goes. A namespace with one port has no rule, and is as before.

Rules are compared with a dump and changed one by one. Flushing them would send packets out of the wrong port during `apply`. A source that a port loses keeps its rule until its ToR has lost it too.

## Names

| Option | Outcome |
|---|---|
| One name under `/run/netns`, shared by the ports' records | Not built. It needs a reference count, and the first ToR that releases an ended container would take the name from a dead ToR whose holders still have its frames |
| **One name for each port** | The kernel counts the mounts, and each port drains and ends alone, as before. The watch of an attached namespace must ignore the other ports' names, or each would keep the other alive |

## Results

`examples/mpi_rails.sh`: four servers, 100 Mbit/s, real processes on 4 cores of a machine with a load average of 50 to 100. Median seconds for an all-reduce of 32 MiB; one rail allows 4.21.

| TCP | One rail | Four rails | Ratio |
|---|---|---|---|
| BBR, at load 100 | 4.59 | 1.42 | 3.23 |
| BBR | 4.55 | 1.26 | 3.60 |
| BBR | 4.73 | 1.23 | 3.85 |
| Reno | 4.39 | 1.19 | 3.69 |

A job on three rails ran beside one on the fourth, whose ToR was dead for 3 s. The second job had one step of 3.7 s. With Reno, all 16 steps of the first took 0.589 to 0.621 s.

With BBR, one step of both jobs took 0.77 s instead of 0.6, about 3 s after the restart, in three runs of three. That looked like a delay from the returning ToR. It also appears without a fault, and not with Reno:
it fits BBR's PROBE_RTT, 200 ms in every 10 s.

Adding a server takes 0.19 s with 4 rails, 0.46 s with 8 and 3.9 s with 32, on a fabric of 4,096 hosts. Each new port revisits the earlier ones.

## Why `down` is slower

With 129 namespaces it takes 19 s, and 8 to 12 s in 0.4.0. The first guess was that the holders close 16 queues of each device in turn; their exit takes under 1 s.
The time is in `RTM_DELLINK` (160 ms alone) and `BPF_PROG_DETACH` (39 ms). Linux waits for an RCU grace period for each tcx hook that it empties, and holds the RTNL lock meanwhile, so the 16 threads take turns.
A namespace now has three such hooks: the device's egress and ingress, and the one on `lo` that keeps the frame counter. 0.4.0 had one.

Leaving the devices to the kernel's namespace cleanup would only move the wait to the machine's next netlink request, so it was not built. The cure is fewer hooks.
