# Replies from a prefix were refused while it moved

- **Found by**: a model's independent test of host ports.
- **Symptom**: 60 of 2,000 replies counted as `invalid_source`.
- **Cause**: ToRs change one at a time. Each accepted the prefix from one owner, while others delivered to the other.
- **Fix**: `apply` leases a source permit to both owners, in their ToRs' state files. It ends 10 probe periods after the last ToR has changed, once the old owner's input has been read.
- **Cost**: a ToR has 256 permits, so more moved prefixes are covered by shorter ones during `apply`.
- **Test**: `test_both_owners_may_send_from_a_prefix_while_it_moves` in `tests/system/test_apply_state.py`.
- **Later:** the ToR [notes where each port's input ends](../prefix-moves.md), and `apply` neither waits for it nor refuses.
