# How the costs grow with the racks

`bench/scaling.py` on 32 EPYC cores at 40b03f10, one run of each size. The hypervisor withheld 7 s in the first three sizes together, and 19 s in the last. Each size was the first to touch about half of its memory, or more.
P is the probe period. The exponents are least-squares fits to the number of links, and the target was 1.2.

| Racks | 512 | 1,024 | 2,048 | 4,096 | Exponent | Without 4,096 |
|---|---|---|---|---|---|---|
| P, s | 0.1 | 0.2 | 0.4 | 0.8 | | |
| Start, s | 2.5 | 4.7 | 12.2 | 47 | **1.40** | 1.14 |
| Start, CPU s | 35 | 64 | 284 | 1,340 | **1.80** | **1.52** |
| Memory, GB: anonymous; files | 3.8; 2.8 | 7.4; 5.5 | 18; 12 | 68; 27 | **1.38**; 1.10 | 1.12; 1.03 |
| MB of each ToR; aggregation switch; spine | 4.5; 3.4; 2.5 | 4.6; 3.7; 3.2 | 5.6; 5.0; 5.4 | 12; 7.2; 12 | | |
| Idle CPU s in each period | 0.33 | 0.67 | 1.28 | 2.92 | 1.03 | 0.97 |
| A spine lost: CPU s above idle; P to settle | 0.9; 8 | 1.3; 8 | 4.8; 8 | 5.7; 8 | 0.97 | 1.19 |
| A pod lost | 17; 40 | 32; 40 | 117; 40 | 319; 52 | **1.45** | **1.38** |
| A plane lost | 4.3; 12 | 13; 12 | 66; 44 | 94; 12 | **1.58** | **1.98** |
| Healthy links down | 0 | 0 | 0 | 0 | | |

With the idle time of the 72 observed periods, a pod's loss grows with the power 1.25 and a plane's with 1.17.

## Why the exponents exceed 1.2

Each switch keeps a route to each rack, each link a vector over the racks, and each switch two map entries of every other one. All three are quadratic over the fabric. Up to 1,024 racks a switch's fixed heap of 2 or 4 MB hides that.
A pod's switches alone, without the rest of the fabric, take 5.5, 4.3 and 4.6 MB each at 2,048 racks, and 7.1, 5.9 and 8.5 at 4,096.

A dead plane has one switch in each pod, and each is reported once to every switch, which is quadratic too, with a small constant. The second peak at 2,048 racks, which [four cores showed too](outage-filter.md#results), was not traced.

Only a hierarchy would remove these terms: routes to pods, and entries that stay in theirs. It was not built, because any connected graph must work, and the probes must tell the racks of one pod apart.

**A wrong guess:** that 4,096 racks could not start on this machine. Two earlier attempts had 5,500 and 9,300 s of stolen time, the first after touching 90 GB beforehand. Without that, the fabric started at once, in 96 GB.
