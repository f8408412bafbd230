# Slow switches with fixed phases never sent a packet

- **Found by:** the simulated campaign: seed 6100000139, and 6200000846 and 6200003269 of `slow-checks`.
- **Symptom:** A packet stayed in custody while the switches kept their phases, although requests and answers passed. Shown only in simulation.

| Cause | Fix | Test |
|---|---|---|
| The ToR read each answer when its link was silent again, and had a next hop only after the answer had expired | One packet that the answer covers may leave later, with the next hop | `SlowNeighborTest.PacketLeavesThoughAnswersAndNextHopsNeverCoincide` |
| Each retry reached a switch while its best hop was silent. The last resort then took another shortest hop, whose flag was withdrawn, into a dead end | Data waits for the silent hop while that has its flag and is on the best path | `SlowNeighborTest.CopyWaitsForASilentHopInsteadOfEnteringADeadEnd` |
| A link returned after its turn to send. The switch stalled before the next turn, and then found it silent again | Data leaves in the batch in which its link returns | `CampaignSeedTest.DataLeavesInTheBatchInWhichItsLinkReturns` |

- **Failed attempts:** Sending the first row's packet at once parked its copy, which was discarded after `hold_timeout` and failed `accounting`. No small fabric showed the third row in 7,500 random choices of phases, so its test replays the seed.
- **Cost:** One more send when a link with queued data returns. If the rack is wiped between the unused answer and the next hop, that packet is lost as `egress_restart`, like one on its way.
