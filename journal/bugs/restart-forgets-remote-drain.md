# Switches that restarted in a partition forgot a remote drain

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** one spine was drained, its machine paused, the other machine's switches restarted, and `drain` took the second spine.
- **Cause:** a switch that the new map lacked counted as failed, and so as an alternative that may be repaired.
- **Fix:** for `drain`, a path through an unknown switch ranks below one through a failed switch, and a link to an unknown ToR stays, since that may have drained its others. Where every path crosses unknown switches, as to a whole pod, only the rule on most racks applies.
- **Cost:** `drain` can refuse a switch whose only alternative has never been heard.
- **Test:** `test_switch_that_the_map_has_never_had_may_be_drained`, `test_link_to_a_tor_that_the_map_lacks_is_kept`.
- **Later:** no link of an unknown switch [replaces a path](../recorded-drains.md).
