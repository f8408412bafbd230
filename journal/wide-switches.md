# 254 links for each switch

## Problem

A set of ports was one 64-bit word, which excluded a pod of 192 racks, and any fabric of 128 pods. Such sets are on the packet path, and eight of them are stored for each rack.

## Options

| Option | Result |
|---|---|
| Two builds of the core, by width | No cost for a packet, but twice the compile time, also for the simulator. Not built |
| Four words everywhere | A route would grow from 48 to 144 bytes, and so from one cache line to three. Not built |
| **Four words in computations, and one in tables.** That word holds 63 ports, or points to the heap | Tables keep their size. A simulated swing on 2 pods of `reference` takes 3.6% more instructions, including the new map. 0.7 points of that are for clearing larger state files |

So small fabrics do pay, about 900 instructions for each delivered packet, mostly for copying and iterating sets in `Forward` and `ChooseHop`. That was before the forwarding table, which takes those sets out of most transit hops.
At commit 4e0d71e7 the width costs 1.9%: 30,368 instructions for each packet, against 29,791 in a build whose sets are one word (**simulated**).

A packet's header sample keeps 64 bits for its usable ports. Above port 63 they are a hash, in which the checker can still tell one port from several.

## What a search for the constant missed

A flowlet stored its port in six bits. With 200 uplinks, a flowlet on port 65 went to port 1, and so into a dead switch for 47 periods. No test had a switch with over 64 links, and `failover` found it in the first run of one.
The two further bits came from the flowlet's size, which limits `elephant_threshold` to 1 GB.
