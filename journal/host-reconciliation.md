# What Suvi puts into a host

## Problem

0.2.0 wrote routes, offloads and a namespace name once, and never compared them with the topology or the host again. A removed prefix kept its
route, a user's TAP device kept checksum offload after `down`, and an exited container's namespace kept answering pings.

## Routes

Deleting the difference between the old and the new topology fails after an interrupted `apply`, which has no old topology. So each `apply` and
`netns add` reads the namespace's table, where metric 4096 on the port's device identifies the fabric's routes. The same read finds a second
port in one namespace. That is refused: making it work needs policy routing by source address, and unbound sockets would still use one port.

## A container's exit

Three things keep the namespace alive: the fabric's bind mount, the open TAP device, and the open `/proc/net/dev`.

| Option | Outcome |
|---|---|
| Open the device outside, and move it in | Not built. `TUNSETIFF` looks the device up in the opener's namespace, so a restarted ToR would hold that again |
| Release it when the given process exits | Not built. It is wrong for the ID of a shell in a container that goes on |
| **Release it when no process and no other name has it** | Chosen. The ToR checks the last known holder once a second, and searches `/proc` and `/run/netns` only when that is gone |

The first version compared `/proc/PID/ns/net`. Under the systemd unit, a ToR may not read that of a more privileged process, and it took the port
from a live container. The inode of `/proc/PID/net/dev` identifies the namespace too, and needs no capability.

## Forwarded traffic and the shaper

A gateway host that forwarded 1.5 to 2 times its link rate filled a leaf of the shaper, which then dropped without a count. ARP and UDP to
the same address waited in it: 2.4 s for a small flow.

| Option | Outcome |
|---|---|
| A class for ARP, and the source address in the hash | Not built. The drops would stay uncounted, and two forwarded flows between the same addresses would still share a FIFO |
| UDP ports in the hash | Not built. Later fragments have none, so a flow of small and large datagrams would be reordered |
| Skip the shaper if the source is not the host's address | Not built. It misses masqueraded traffic, and local sockets on a prefix's address would no longer block |
| Skip it if the packet has no socket | Exact, but it needs eBPF, and so `CAP_BPF` in the initial user namespace |
| **Skip it if the TTL is not the host's default** | Chosen. The small flow waits 12 ms, and every drop is a `tap_overflow` |

A local socket with its own TTL no longer blocks, and its excess is counted.

A gateway's tunnel, and traffic that arrives with a TTL of 65, are still shaped: with VXLAN the shaper dropped 5,747 of 18,000 packets uncounted. So the
ToR now also reads the qdisc's drops, and the classifier uses the kernel's flow hash, which a tunnel takes from the inner packet.

## `ping` without a free port

An extra host port in each ToR would have tested the channels too, but it changes the address plan and every per-port table. The ToRs
exchange a small routed record instead. It crosses the same routes and link queues as an acknowledgment.
