# Starting 3,328 switches

## Problem

`suvi up` of `large` should take 10 s on 32 cores. It took 17.5 s, or 30 s on a virtual machine whose memory had never been touched. [The map](map-at-scale.md) was the suspect, but a timeline of `/proc/stat` and a profile of the whole machine
showed **27 of the 32 cores idle for the first 11 s**:

| Seconds | Busy cores | Work |
|---|---|---|
| 0 to 2 | 3 | `up` writes 6.3 GB of state files, on 32 threads |
| 2 to 11 | 3 to 5 | The switches open 32,768 host ports |
| 11 to 15.4 | 32 | They construct their cores, and flood the map |
| To 17.5 | 7 to 14 | The restart fallback ends |
