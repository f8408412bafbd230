# Numbering topology files without a controller

## The problem

The map described a switch's file only by its numbers of racks and hosts. No command could tell whether another machine had applied a file, or which of two was older. Fencing the older instance of a moved switch needs that order.
Files of 0.4.0 have no number, scripts edit and copy them freely, and each machine applies them by itself.

## Where the number comes from

| Option | Result |
|---|---|
| Require `generation` in the file | Breaks every script |
| `suvi generate` writes `generation: 1` | A script that generates a second file and applies it has two files with one number |
| Files without a number are all 0 | Machines agree, but no such file is newer than another, so a move by hand could fence nothing |
| The file's or the command's time | Needs a common clock, and a copy changes it |
| Each machine counts its own `apply` commands | A machine that misses a file, or starts again, disagrees for good |
| `applied.yaml` states the derived number | The manual tells users to copy that file over their own. Its next edit would be refused |
| **An optional number; else derived from the map, by a digest of the content** | Chosen |

`apply` gives a file without a number the generation with which another switch runs the same digest, or else one above the highest in the map. `up` starts it at 0, and each switch adopts the highest generation of its own digest.
So machines with equal files converge on one number, whatever they missed, and machines that apply a file at the same time compute the same one.

- **The digest has the resolved settings.** It first had none, because `auto` is resolved on each machine, and so [hid a missed file](bugs/digest-omits-classes-and-settings.md).
- **A new generation is above every move in the map,** which [can outlast all files](bugs/move-outranks-later-file.md) with that number.
- **It includes a stated number.** Otherwise a machine would adopt generation 6 from a file that differs from its 5 only in a setting, and report a file that it has not applied.
- **An older stated number is refused,** as is one that this or a reachable machine has for other content. `up` refuses nothing, since a machine that missed a file must still be able to start.
- **Another digest is a warning of `health`, not a problem.** Files behind a relay differ in their addresses, and work.
- **A machine floods the number only when its `apply` has finished.** Until then it floods the old one with a flag. A rollback therefore lowers no number, and the previous file is accepted after a killed command.

Two sides of a partition can give one number to different files. `health` then names both, and the next file is above both. Without `--force`, only one of them can have moved a switch.

## Where it is kept

In a switch's configuration, it would give every switch a new process at each `apply`, also for a new host name. It is in the shared state instead, which a switch reads once in each period.
An entry that changes only in its revision causes no search of the map.

Both kinds of map entry carry the generation, as does a hello. Zero takes no byte, because four more bytes in each entry once [moved simulated results](bugs/tor-on-two-machines.md). Up to 31 it takes one.
The digest is only in the entry with the neighbors.

Entries are still ordered by their sequence alone. Ordering them by generation first would let the entry of a dead process outrank a machine that has started again from an older file.
