# Jumbo packets did not cross a lossy link with a small MTU

- **Found by:** a model's independent test of several machines.
- **Symptom:** With 30% loss, 2 of 820 packets of 9,000 bytes crossed an underlay MTU of 576 in 18 s.
- **Cause:** A record needs all 18 of its datagrams, and only whole packets were resent.
- **Fix:** A link that loses datagrams repeats those of a send with a record of three or more, as often as its measured loss needs. Repetitions have their own kind and sequences, so the receiver still reports the loss.
- **Failed attempts:** With the sequence of the original, a replayed repetition could not be counted.
- **Cost:** Up to three times the bytes at 30% loss, and a new kind of datagram. At 60% loss the repetitions fill the link, which exposed [unequal turns](small-packets-starve-at-full-uplink.md).
- **Test:** `ImpairedLinkTest.RecordsOfManyDatagramsCrossALossyLink`.
