# A very lossy link was taken for a cut

- **Found by:** a model's independent test of overload.
- **Symptom:** With 96% loss or more on the only path, hundreds of packets were given up.
- **Cause:** About 100 probes, or 31 hellos after a restart, were sent in `hold_timeout`, and all could be lost.
- **Fix:** After a quarter of `hold_timeout` without an echo, each period has a bounded burst of keepalives until the link is removed. A starved switch sends none, and gets none once it has reported its stalls.
- **Failed attempts:** Bursts to every silent neighbor left a starved one no time to forward, as a model's independent test showed. One system call for each keepalive saturated a packed machine.
- **Cost:** About 1,500 small datagrams to each dead neighbor. No finite number tells a loss near 100% from a cut.
- **Test:** `LinkExpiryTest.VeryLossyLinkIsNotRemoved` and `LinkExpiryTest.RestartBehindALossyLinkDoesNotRemoveIt`.
- **Since:** A stream of [heartbeats](../heartbeat.md) at the same rate replaces the bursts.
