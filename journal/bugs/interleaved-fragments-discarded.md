# A receiver discarded the fragmented datagrams of many flows

- **Found by:** a model's experiment on the shaper's classes.
- **Symptom:** 40 sockets sent 160 datagrams of 8,000 bytes. After a pause of their ToR none arrived, and without a fault some were missing. Every fragment counted as `delivered`.
- **Cause:** the port's queue served the flows in turn, in the middle of a datagram too. Linux gives a datagram up if over 64 fragments of its source come between two of its own (`ipfrag_max_dist`).
- **Fix:** a datagram's queued fragments precede other fragments for the same destination. Unfragmented packets still pass them. The shaper [cuts datagrams too](fragments-of-two-protocols-discarded.md).
- **Cost:** two header parses for each frame of a port that has seen fragments.
- **Test:** `test_fragmented_datagrams_of_many_sockets_are_reassembled` and `TapInputQueueTest.OnlyUnfragmentedPacketsComeBetweenTheFragmentsOfADatagram`.
