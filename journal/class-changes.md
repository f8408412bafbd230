# The cost of a flow that changes its class

## Problem
A packet enters another class only when its flow's earlier packets have left custody, which takes a round trip. In 0.5.0 a backlog kept every change, and one list held all waiting packets.
So a flow that changed every 200 packets moved 200 in a round trip, and [each release walked the whole backlog](bugs/class-changes-stall-tor.md).

## Options
| Question | Choice | Rejected |
|---|---|---|
| How many changes a backlog has | While one waits, later packets follow it, unless that class's buffer is full. So changes are a round trip or a buffer apart | Following for good: a flow that has changed for good would never reach its class |
| Where packets wait | One queue for each flow. Fragments and orphans conflict with several flows, so they and their dependents share one for each port. Only a front can be ready | One queue for each port: a flow would wait for another's bulk backlog. An ordered set for each kind of conflict: three allocations for each packet |
| The first sibling of a long backlog | A channel with 8,192 records gets its `ClassOrder` at once, so no batch indexes more | Counting flows in every channel, which costs every packet two hash lookups. Indexing in steps, which needs a cursor in the fair queue |

One batch releases at most 8,192 packets of a destination. Giving waiting packets up visits each waiting flow, and no packet that stays.

**Wrong guess:** that a test could measure the waits in steps of the transport's fixture. Its round trip is zero, which takes the window to its floor. The test counts the changes that the host sees.

**Cost:** a backlog of over 8,192 records pays the hash lookups also with one class. A backlog crosses the fabric in fewer of its own classes than before; the packets' DSCP is unchanged.
