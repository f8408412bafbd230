# A late ToR refused the packets of a TAP host at half its link rate

- **Found by:** a model's independent test of overload.
- **Symptom:** a ToR that ran 2 ms in every 22 refused 16 to 20% as `tap_overflow`, although it had the time to forward them.
- **Cause:** overload control took an eighth of one probe period's bytes in each batch, which only slows a stream client. The emulated host link also made up for at most one period of lateness.
- **Fix:** TAP ports are not throttled, and their links make up for 500 ms. The size of a batch and the ingress buffer still bound their input.
- **Cost:** on an overloaded ToR, TAP hosts get more than stream hosts.
- **Test:** `LateTorInputTest.ThrottlesOnlyHostsThatCanBePaused`.
