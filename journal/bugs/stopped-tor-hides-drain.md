# Two machines drained both paths of a paused ToR

- **Found by**: a model's independent test of the fixes to operator commands.
- **Symptom**: both commands succeeded, and the resumed rack lost about 1,700 packets.
- **Cause**: a stopped ToR cannot announce the drain of its end of a link, so the other machine still counted on that link.
- **Fix**: on several machines, `drain` refuses a link whose only local end is a ToR that is not running.
- **Cost**: such a link must be drained on its other end's machine.
- **Test**: `test_paused_tor_drains_no_link_to_another_machine` in `tests/system/test_maintenance_beside_failures.py`.
