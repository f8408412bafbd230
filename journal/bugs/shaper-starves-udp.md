# The shaper starved UDP beside 64 TCP flows

- **Found by:** a model's independent test of host ports.
- **Symptom:** a UDP flow of 1% of the link waited 1.2 s.
- **Cause:** each TCP class was guaranteed 1/64 of the link and each other class 1/272, so little remained to borrow.
- **First fix:** all classes have 1/64. The guarantees can exceed the link, and only TCP slows down in the ToR's queue, so a shaped host's other flows get four quanta there in each round, and four more for each 128 TCP flows. An overflow allows for the longer rounds too.
- **Cost of that:** none known. With a constant weight, blocking UDP overflowed the ToR's queue beside over 250 bulk TCP flows.
- **Fix:** the shaper and the weights are gone: a UDP flow that gets less than it sends is paused. See [Pausable ports](../pausable-ports.md).
- **Test:** `TapInputQueueTest.FramesOfAPausableQueueAreDroppedNeitherForSpaceNorForTime`.
