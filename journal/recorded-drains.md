# Removing only links whose drain is recorded

## The problem

No `drain` or `apply` may take a rack's last path, including one that is down and may be repaired. In 0.4.0 any machine could remove a link unseen, so the others guessed what an unreachable one might have removed:
five refusals, two exceptions for a minority, and a special case for machines without a ToR. [One loss stayed open](bugs/removed-link-counts-as-path.md), and each rule against it refused a repair.

## The rule

A link leaves service only after its drain is in the map of the majority of the racks. Only the majority decides on a drain, so it knows all earlier ones. `apply` already drained the links that it removes; it now needs the majority for that on every machine, and checks that the maps show the drains.

Three cases must work without a majority, or without the link's own switch:

| Case | Options | Chosen |
|---|---|---|
| The other machines have removed all links of this one | Exempt machines without a ToR, as before: the majority can then count on none of them | A link that its far end has drained or lacks needs no second record. Nor do links that no path between two racks can use |
| The local end is dead or separated | Refuse until the far end's machine has applied: removing a dead spine then fails in one order, and two machines can wait for each other. Distrust all links of a switch whose machine has a later generation: one dead ToR then blocks the drain of each neighbor | A running local switch floods the silent one's entry with the drain. The switch outbids it when it returns, like any stale entry |
| Most racks are gone for good | Keep the exception for a minority that has its own detour. The partition can shift, and the majority then drains that detour | `--force`, without the promise |

## What a record does not cover

The majority still cannot count on four kinds of link. Each is a flooded fact, or the absence of one:

| Link | Why |
|---|---|
| One end's entry lacks it | It is removed, or not yet added |
| It has not worked since it was added or its drain ended, and its other end is unreachable | That end may have seen only the drain, and may remove the link. A flag beside the grade marks this, and changes no route |
| Its switch became unreachable during an `apply` | A rollback removes added links on either side. A rollback that needs a majority [could not finish](bugs/partitioned-machines-drain-all-paths.md) |
| The map lacks its switch | Maps are not stored, so a restart in a partition forgets drains |

Ranking such links below failed ones is not enough, because two of them would replace each other. Checking only with all and with none of them misses a drain that is fatal if exactly one exists.
So their ends count as racks: whichever of them exist, a path consists of them and of parts between such ends, and each part must keep a certain path.

## Which drain of a far end is a record

A separated machine may remove a link whose far end it knows to be drained. That is safe only if the far end marks the link from the end of that drain until the link has worked again. The map does not prove this, in two ways that both took a last path on real processes:

| Case | Test |
|---|---|
| A separated switch restarts, and another separated switch supplies an entry from before an `undrain` | `test_outdated_drain_from_another_separated_switch_is_no_record` |
| The majority removes a drained link and adds it again. The mark was deleted with the link's counters | `test_link_that_is_added_again_in_a_partition_is_no_path` |

| Option | Outcome |
|---|---|
| Store the highest sequence of the neighbor's entry, and ignore older ones | Not built: sequences start again when both ends restart |
| Store what the map showed last | Not built: it stores the outdated entry too |
| Store a drain only while the link is up, and forget it when the map shows none | Chosen, as `LinkCounters::has_far_drain` |

After a link comes up, the far end needs time to correct the map. So a drain counts after the dead interval, or once the map has shown the link without one. The record outlasts a restart. Each new link starts with the mark, which also covers a far end whose state was deleted.

## Measurements

`bench/maintenance_in_partitions.py` runs random `drain`, `undrain` and `apply` commands on three network namespaces, among partitions, cuts and kills, and checks after each that the racks are joined once all is repaired. Each seed has 24 steps.

| 400 seeds, real processes | Seeds that lost a last path | `apply`: succeeded; refused | `drain`: succeeded; refused |
|---|---|---|---|
| 0.4.0 | 24 | 916; 1,195 | 418; 1,610 |
| Recorded drains | 0 | 894; 1,263 | 419; 1,655 |

The second row is from before the last fix below. With it, 1,000 further seeds of 32 steps lost no last path, in 2,532 and 1,134 commands that succeeded. A seed ends at its first loss. The refusals include commands for a link that the machine's file lacks, and files that are not connected.

## Wrong guesses

- The first version kept 0.4.0's rule for switches that the map lacks, which covered only ToRs. The random check took a last path in 1 of 120 seeds: `apply` had replaced an isolated ToR, whose new map was empty, and that map was preferred to its neighbor's.
  Such a switch's links now replace no path, and of several stale versions of an entry the latest counts.
- The first test for that passed without the fix, because `drain` refused for another reason.
- 400 clean seeds were too few: 1 of 500 longer ones lost a path. A proxy had added one drain to an outdated entry, and so revived another that had ended. A separated machine then took that for a record.
  A proxy now floods all drains of its switch from the shared state. A drain of an unreachable far end counts only at the link's own end, which is the one switch that is certain to learn of its end.

## Cost

- A machine without a ToR no longer removes a working link during a partition, and a minority no longer removes racks, unless forced.
- While a machine has never started, or has died during its `apply`, the switches next to it cannot be drained. Its removal works.
- The check is not shorter than the one that it replaces.
- A separated machine needs `--force` if the link's local end is dead, or if the link was down throughout its drain.
- No acknowledgment comes back from the majority. A drain is flooded as an urgent change, and the command checks that it still reaches the majority 10 probe periods later.
