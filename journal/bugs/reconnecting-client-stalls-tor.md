# A client that reconnected often stopped its ToR

- **Found by:** an independent tester, a model, in [the fix for kills during an accept](kill-closes-new-connection.md), before its release.
- **Symptom:** beside 3,000 connections in a row, another host's flow stood still for 5.4 to 8.4 s, and the ToR's uplinks went down.
- **Cause:** a batch accepted until no client waited. With a child process for each connection, the client was faster than that loop.
- **Fix:** a port accepts one connection in a batch while that takes a child process. The others wait in the listener's backlog, with their frames. With four in a batch, the gap was 0.05 s, but the uplinks still went down 14 to 19 times.
- **Test:** `BatchWaitsForOneAcceptingProcessAtMost`.
- **Cost:** 3,000 connections take 2.4 s, against 0.7 s in 0.5.0, on a busy machine. The other host's longest gap is below 0.01 s, against 0.3 s.
