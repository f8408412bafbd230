# Acknowledgments starved the data of a very slow link

- **Found by:** a model's independent test of slow links.
- **Symptom:** Across a link just faster than its probes, one direction got 0 of 50 packets in 10 s, although a healthy detour existed. Nothing was lost.
- **Cause:** Acknowledgments go first, and took all the budget that probes left. A queue counted as [stalled](probes-fill-slow-link.md) only without any budget, so the link stayed live.
- **Fix:** A link that has budget, but has neither sent data nor emptied its queue for `queue_timeout`, counts as stalled for 4 times as long, 16 times if that repeats, or until its rate rises. A switch's own stall restarts the measurement.
- **Failed attempts:** A quarter of the budget for data left the flow at 0 of 50. Without the hold time, traffic kept returning to the link, and the opposite flow fell to as few as 14 of 200 packets. Counting only queued data missed the ingress ToR, whose packets wait in their channel: the opposite flow got at most 1 of 200 in 3 of 8 runs. With the long hold from the start, one burst of acknowledgments kept a fast link avoided beyond the campaign's deadline (seed 7000002096).
- **Cost:** After acknowledgments have filled a link, it is graded lossy for at least 128 P at the same rate. A link that carries some data is still preferred to a longer path, however slow it is.
- **Test:** `ImpairedLinkTest.LinkThatItsAcknowledgmentsFillIsAvoidedUntilItIsFast`.
