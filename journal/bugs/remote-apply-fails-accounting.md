# A switch that another machine added failed `accounting`

- **Found by:** a model's test of `apply` during a run on two machines.
- **Symptom:** The machine that had not yet applied the file reported "a header with 4 visited switches or an unknown switch", and so did the merge.
- **Cause:** Its switches forwarded packets that had passed the new switch.
- **Fix:** A machine stores when it first saw an unknown switch, and still checks those headers for loops. The merge fails unless some machine's topology had changed by then.
- **Cost:** One machine's result alone no longer fails for an unknown switch.
- **Test:** `TopologyChangeTest.OnlyAnEarlierChangeOnAnotherMachineExplainsAnUnknownSwitch`.
