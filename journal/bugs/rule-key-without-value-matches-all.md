# A key without a value in a class rule matched every packet

- **Found by:** an independent tester, a model.
- **Symptom:** With the only item of `hosts` commented out, all TCP got the highest class.
- **Cause:** A null value counts as an absent key. In every other map that selects a default, or no items.
- **Fix:** A rule requires a value for each key.
- **Test:** `TopologyChangeTest.RuleWithAKeyWithoutAValueIsInvalid`.
