# Behind a bridge, frames for a dead ToR were in no counter

- **Found by:** a model's independent test of host ports.
- **Symptom:** Over four kills of a ToR, 928 of a bridged host's 1,979 lost frames were in no counter. With STP and a forward delay of 2 s, it was 7,080 of 7,938.
- **Cause:** The TAP device loses its carrier with the ToR's descriptor. The bridge disables the port, and discards frames before they reach the device's eBPF counter. STP then keeps the port from forwarding for twice the forward delay.
- **At first not fixed.** It needs a process that holds the descriptor and passes it to each next ToR. That changes the launcher's protocol, and has the faults of the second attempt with any earlier program, as after a rollback.
- **Failed attempts**, each with the original test and a script in the launcher's role:
  1. Forcing the state without a descriptor. Linux refuses `ip link set carrier on` with `EPERM`, and the bridge port's forwarding state with `ENETDOWN`. Setting the operational state did not bring the device up either.
  2. Holding a copy of the descriptor, from `pidfd_getfd`. The next ToR's `TUNSETIFF` fails with `EBUSY`, and its port stays out of service. `suvi down` attaches to the device in the same way.
  3. Closing that copy just before the restart. Without STP, all 1,940 lost frames of one run were counted, though the carrier still goes during the start. With STP, 6,865 of 8,786 were not. It was not built: it leaves that gap, needs the right to trace the ToR, and a dead ToR's carrier would keep a bridge or a bond from using another port.
- **Fix:** the holders keep the device open, so it keeps its carrier, and the frames wait in its queues. Only if both holders die with the ToR does the link fail as before.
- **Test:** `test_frames_that_are_sent_to_a_dead_tor_arrive_behind_a_bridge`.
