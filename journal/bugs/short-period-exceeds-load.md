# A short `--period` exceeded `--load`

- **Found by:** a model's independent test of the workloads.
- **Symptom:** `bursts --load 0.7 --period 1ms` offered a load of up to 1.7.
- **Cause:** Sizes came from a fluid model, without the header of a flow's last packet and its notice. `uniform`, `swing` and `mixed` had the same error.
- **Fix:** If those add over 1%, the size is searched with the exact meter. A period that is too short for one byte is refused.
- **Cost:** Such workloads have smaller flows than in 0.3.0.
- **Test:** `Generators.ShortPeriodsHaveTheRequestedLoad`.
