# Links with a size limit lost one packet in turn

- **Found by:** the simulated campaign: 3000512808, 4000393388, `slow-checks` 9601009915 and `stale-state` 704330. 0.4.0 fails 704330 too.
- **Symptom:** A sparse flow between machines made no progress for over 400 P. Nothing was lost.
- **Cause:** A link starts at the configured size, and checks it with its own traffic. Each retransmission took another path, and was lost on the first link that had not yet learned its limit. A fabric has a dozen such links, and each cost one timeout.
- **Fix:** A retransmission carries a flag. If it is first in a link's queue, and its size has never passed that link, the link treats the size as if it had lost it: traffic uses a checked size until a padded probe passes. Links within a machine check no sizes, and ignore the flag.
- **Test:** `CampaignSeedTest.RetransmissionPassesLinksWithUnknownSizeLimits` and `SuspectSizeTest`.

| Other option | Result |
|---|---|
| Flood each suspicion | Not built. Lossy links raise false ones, and each would send padded probes through the whole fabric |
| Send every batch with a retransmission at a checked size, and probe nothing (0d539a19) | It passes the four seeds too. But a link that always holds a retransmission would never check a larger size |
| The fix, on all links | A mistake: a link within a machine sends no queries, so it stayed at 548 bytes. Three tests of lossy links and slow switches failed |

## Cost

A packet in pieces is lost more easily, until each link has probed its size. These are simulated completion times in ms of the first five lone packets of a new fabric, over 30 seeds.
Six switches have their own addresses, a path has three links, P is 5 ms, and no link has a size limit. The two programs also differ in a few unrelated commits.

| Payload | Loss on every link | Median, before and after | Mean | Longest |
|---|---|---|---|---|
| 1,400 | 2% | 1.3, 1.3 | 3.0, 3.1 | 25, 26 |
| 1,400 | 10% | 1.3, 1.3 | 12.4, 14.0 | 100, 108 |
| 1,400 | 20% | 27.7, 26.9 | 47.5, 56.2 | 322, 322 |
| 8,900 | 2% | 4.3, 4.3 | 6.0, 6.8 | 19, 45 |
| 8,900 | 10% | 4.3, 4.3 | 15.8, 20.5 | 83, 195 |
| 8,900 | 20% | 41.7, 35.9 | 64.5, 60.6 | 458, 611 |

That was accepted, because it ends once a link has carried the size, and progress ranks above speed. A limit that falls below a size which has passed is still found only by a loss on each link.
