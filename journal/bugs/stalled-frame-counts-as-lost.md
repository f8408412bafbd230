# A stalled frame could be taken for lost, and be passed by later ones

- **Found by:** reading, by a model. It was never reproduced.
- **Symptom:** a flow would change its queue while one of its frames is still on its way into the former one.
- **Cause:** the port took counted frames for lost whenever the qdiscs and rings were empty. A processor can stall between the steering program and the qdisc, or between that and the ring, for any time.
- **Fix:** both steps run in RCU read-side sections, and `membarrier` waits for a grace period. If frames are missing, the port repeats its query with one wait before and one after it reads the qdiscs, and only that result settles them.
  Settling only up to the kernel's drop counters would not do: they count a large segment once, and omit a queue that is reset.
- **Test:** `FlowChangesItsQueueOnceItsLostFramesAreSettled`.
- **Cost:** after a loss or a kill, flows keep their queues about 200 ms longer. A kernel with `nohz_full` refuses the call, and has only that delay as its margin.
