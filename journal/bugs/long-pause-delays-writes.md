# A ToR with jumbo frames wrote nothing for long after a pause

- **Found by:** a model's independent test of results.
- **Symptom:** After a pause of over `hold_timeout` on 5 Mbit/s links, a new packet took 218 P.
- **Cause:** The wait in which the ToR learns what was given up counted 12 round trips of full packets. Only hellos, probes and requests carry that news.
- **Fix:** It takes 30 P, or 4 round trips of a probe if that is longer.
- **Failed attempts:** 24 P and 12 round trips of a probe, which batching alone can make 60 P.
- **Cost:** None.
- **Test:** `LastingStallTest.TorWithJumboFramesDeliversSoonAfterALongPause` and `TorWithLongBatchesDeliversSoonAfterALongPause`.
