# The last-path check took a long-silent remote link for a drained one

- **Found by**: a model's independent test of the fixes to operator commands.
- **Symptom**: one dead rack made `drain`, `restart` and `apply` refuse a redundant switch, and `drain` took a rack's last link after it had been down for `hold_timeout`.
- **Cause**: the map had one grade for both states.
- **Fix**: a drained link has its own grade, which routing treats like that of a removed one.
- **Cost**: one more value in the wire format.
- **Test**: the last two tests of `tests/system/test_maintenance_beside_failures.py`.
