# Opening or closing a TAP device blocked its ToR

- **Found by:** a model's reading of the code, and a start that took 3.9 s while many namespaces were created and deleted.
- **Symptom:** with the calls delayed by strace, `netns add` and `delete` stopped the rack's other hosts for as long. A start that outlasted `hold_timeout` lost all packets that another rack held for it.
- **Cause:** these calls wait for the kernel's RTNL lock. A reload made them in the event loop, and a start before it sent anything.
- **Fix:** `PortReload` opens the new device and closes the old one on threads, and the response waits for both. A ToR with TAP ports starts [the recovery's keepalive](slow-recovery-is-silent.md) before it opens them, with the first hellos after an eighth of `hold_timeout`.
- **Cost:** a ToR wakes each millisecond during a reload. A start still serves no host until all ports are open. A killed process also closes its devices under that lock, and the next one cannot start before that.
- **Test:** `test_tor_forwards_while_a_device_call_blocks` and `test_tor_that_opens_its_devices_slowly_is_not_given_up`. No test holds the lock, which would stall the whole machine.
