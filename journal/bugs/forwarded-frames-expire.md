# A forwarded burst was dropped for its age

- **Found by:** an independent tester, a model.
- **Symptom:** of a container's burst of 4,000 datagrams at 5 Mbit/s, about 1,800 were lost, although the port had room for all.
- **Cause:** the port dropped each frame of its unpaused queue that had waited for `hold_timeout`.
- **Fix:** the timeout is deleted, with its allowance for stalls. The queue has a capacity, and the ingress decides when a destination is gone.
- **Test:** `NoFrameIsDroppedForItsAge`.
