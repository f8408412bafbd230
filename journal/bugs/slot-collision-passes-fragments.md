# A flow of another class reordered a TAP host's fragmented flow

- **Found by:** an independent tester, a model, in a campaign whose failures were always in two flows with one flow slot. 0.5.0 has the bug too.
- **Symptom:** without a fault, 40 of 3,000 datagrams of a UDP socket came after a later one, beside a second socket of another class whose flow had the same slot, as one pair in 4,096 has.
- **Cause:** later fragments have no ports, and count in the slot of their addresses. Once the ToR had read a first fragment, its slot was empty. The steering program then looked for later fragments only under the addresses of the packet that asked for the change of class, which was the other flow's. The first flow's next packet took the new class's queue, and passed its own fragments.
- **Fix:** the ToR counts a first fragment out of its slot only when it has read the datagram's last. That also covers fragments that the sender has yet to produce, which no count in the device can show.
- **Not built:** a slot that remembers its fragments' addresses. Two fragmented flows can share it, and it misses the fragments that have not entered.
- **Test:** `FlowInTheSameSlotChangesNoClassWithinADatagram`.
- **Cost:** after a restart within a datagram, that slot keeps its class until the port is idle; after a lone first fragment, for at least the 30 s in which the rest could still be of use. The class of a slot decides only which pause applies.
- **Open, by reading:** a restart of the ToR while the sender pauses within a datagram for over 100 ms leaves it protected only from its own flow's change of class.
