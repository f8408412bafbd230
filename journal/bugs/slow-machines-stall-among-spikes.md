# Retransmissions filled the link between two slow switches

- **Found by:** the simulated campaign, `crashes` seed 8204004202.
- **Symptom:** No packet left custody for 1,912 P, although copies were still being sent. The seed's delay spikes had ended by then. The destination's ToR ran for 5 P in every 100, and its only neighbor for one batch in every 12 P.
- **Cause:** Data waits in the park buffer while a link is silent, but a request for a report takes such a link. So requests overtook the copies, each report showed them as lost, and the senders added about 26 copies in each 100 P. The link was up for one batch in that time, which carries about 7. The parked duplicates grew without bound, ahead of each new packet. Besides, an overloaded switch with over 128 parked records retries them only in some batches, and could keep missing that one.
- **Fix:** A transit switch discards a request that would overtake a parked copy of its channel. The copy's arrival causes a report anyway. When a link returns, an overloaded switch retries its oldest 128 parked records at once. On real processes that signals stop in the same pattern, retransmissions fell from 171 to 26 of 680 packets, in one run each.
- **Failed attempts:** Parking the requests behind the copies. They piled up, which made the retries rarer, so the seed still stalled. With the retry on a link's return it passed, but the requests of 20 channels then overflowed the link's queue and took its budget.
- **Cost:** A hash table update for each parked copy. The discarded requests count as `ack_no_next_hop`. Beyond 128 parked records, an overloaded switch reorders copies, which caused one retransmission for two packets in the second test.
- **Test:** `SlowNeighborTest.CopiesThatWaitForASilentHopAreNotRetransmitted`, `CopiesThatWaitForASilentHopAreRetriedWhenItReturns` and `CampaignSeedTest.SlowMachinesAmongLongDelaySpikesMakeProgress`.
