# A namespace's device resolves no neighbor

## Problem
100 changes of a container's MAC address under 20,000 datagrams a second reordered 61 to 276 of them. Linux deletes even permanent neighbor entries at such a change. Packets then wait for ARP,
and the thread that releases that queue runs beside the sender, whose later packets no longer enter it. The reordering happens in the host, before the port, so the ToR cannot undo it.

## Options
Only the last was built. The others fail on a reading of the kernel's neighbor code.

| Option | Why not, or why |
|---|---|
| Restore the entries sooner | Any packet that has entered the queue can be overtaken, and a paused ToR restores nothing |
| No queue (`unres_qlen_bytes` 0) | It loses the packets instead |
| Answer ARP in an eBPF program on the device | It releases the queue in the first sender's call, but still beside a sender on another core. It needs Linux 6.6 |
| A gateway of the type broadcast, which needs no entry | Linux refuses it as a next hop, and it covers neither IPv6 nor the rack's own route |
| `IFF_NOARP` (chosen) | A missing entry is made at once, with the device's own MAC address as the destination. Nothing ever waits |

## What the flag needs
- The ToR takes a frame whose destination equals its source. No bridge floods such a frame.
- The device answers no ARP request, so the port tells the core its MAC address (`MacAnnouncer`). It does so only while the host's address is on that device, so a bridge that takes the address over answers for itself.
  A background thread for that check could have waited for the RTNL lock beyond the 200 ms after which packets go to the broadcast address. The calls that it uses instead take no such lock.
- Linux activates an IPv6 address on a work queue after its device has come up. I first delayed the announcement by 150 ms for that, and a busy machine lost 43 of 100 waiting packets. The host now counts as disconnected until the address is active.
- An unused address of the port's own /64 now reaches the ToR, which made the [loop check](bugs/own-prefix-loops.md) necessary for it too.

The permanent entries stay, so captures show the gateway's MAC address as before. Devices of `taps` keep ARP, since their users configure them; `ip link set DEVICE arp off` gives them the same.
