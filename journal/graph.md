# Drawing a fabric

## Problem

`reference` has 832 switches and 6,144 links. Drawn as lines, they hide each other and any failure among them. Topologies are arbitrary graphs, so no naming scheme can be assumed.

## Decision

One layout serves DOT and the page. A switch's tier is its distance from the hosts. Without the top tier, the connected components are the pods; top switches with equal neighbors are a plane. Each group is a block, and the blocks wrap at 1,600 pixels.
Above 400 links the page draws only the impaired and the 20 busiest, colors each switch by its busiest link, and shows a switch's own links on a click. The page of `reference` takes 0.04 s and 0.3 MB, and that of `large` 0.17 s and 2.1 MB.

| Option | Why not |
|---|---|
| Let Graphviz lay it out | The page would need Graphviz at run time. DOT carries our positions instead, for `neato -n`. Not measured |
| Group by `placement_group` | It is a hint for placing processes, which a hand-written file need not have |
| One row for each tier | 512 ToRs would get 3 pixels each |

What has no end on this machine is drawn as unknown. A first version had no captions, and its 32 equal blocks could not be told apart.
