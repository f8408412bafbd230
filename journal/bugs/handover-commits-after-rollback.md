# A handover committed after its command had given it up

- **Found by**: a model's independent test of operator commands.
- **Symptom**: a ToR was paused as its successor started. `apply` timed out and reported the previous topology. On its resumption the ToR took the rejected file, and dropped all packets for a prefix. An interrupted `restart` also left its successor to take over.
- **Cause**: the command could cancel a successor only if the owner answered a request, and did not try after a signal.
- **Fix**: the command creates a permit file for each handover. The owner deletes it to commit, and the command to cancel, so exactly one succeeds, whichever process is paused. Every way out of the wait cancels. A rollback reports that it did not finish while a committed successor has yet to start.
- **Failed attempts**: a token that the successor checks was rejected by reading. An owner that pauses after that check would still commit later.
- **Cost**: one empty file for each handover.
- **Test**: `tests/system/test_handover_cancellation.py`.
