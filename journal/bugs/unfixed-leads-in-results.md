# Suspected wrong results that were left as they are

- **Found by:** a model's reading of the journal, and its tests of the input readers.

| Lead | Tried | Why it stays |
|---|---|---|
| Six graphs failed `failover` by over 100 periods | About 4,000 simulated random graphs with cuts, one-way cuts, kills, wipes, pauses, loss and a slow switch; the six seeds were not kept | None failed `failover` |
| A merge passes a loss after a pause of 1 s | Real processes, one machine with a `hold_timeout` of 200 ms | The pass is right: that machine's outage was long. With 3 s written into its evidence, the merge fails |
| A BBR flow stalls after a ToR's pause | Reproduced, also without Suvi | It is [Linux's timer](tcp-stalls-after-long-pause.md) |
| QEMU's transmit queue hangs after a ToR's crash | QEMU 7.2 with an idle guest stays connected across `restart`, and does not reconnect after a kill. QEMU 10.0, which had the hang, was not available | Both are in QEMU, and docs/hosts.md gives the remedies |
| A new machine starts from the generated file after `apply` | Reproduced on three machines | `up` fails and names the missing links. `apply` says to use `applied.yaml` |
| Files as spreadsheets and editors save them are misread | 172 variants of topology, flow and fault files, through `simulate` | Each gave the expected result, or an error with its line |
| Clock skew fails `balance` | Two machines on loopback, `uniform` at 70% for 5 s, a period of 10 ms, and one `suvi run` under libfaketime. Seven runs with offsets of 10 ms to 1 s and two without passed `balance`, `order` and `accounting`. The first case, on eight machines, was not repeated | docs/machines.md requires agreement within a period |
| Quantiles of lateness are up to 41% too high | Read | They are bucket bounds, as documented; stored results must keep their figures |
