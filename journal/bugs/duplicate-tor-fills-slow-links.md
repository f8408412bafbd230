# A duplicate ToR fills slow links with map entries

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** A ToR and three transit switches run on two machines, links have 200 kbit/s, and P is 20 ms. A cut sends a third rack's flow onto a detour, where its packets wait 9 to 20 s. That is 0.3 s without the duplicate, and 0.2 s at 1 Mbit/s. Nothing is lost.
- **Cause:** The instances [outbid each other](tor-on-two-machines.md) without end. Entries with neighbors are outside the map's budget, because a switch usually sends one for each start. So probes took 85 to 90% of the detour's links, and the flow congested the rest. The detour itself was found within 4 s.
- **A second cause:** Urgent changes may overdraw the budget by 2 KB. Ordinary ones [get credit](urgent-map-changes-starve-others.md) only from further urgent ones, so where those are rare, they wait until the overdraft is repaid. That takes 1,100 P in a model of the flooders alone.
- **Fix:** After eight entries of its own from another machine, a switch outbids the duplicate's neighbors once in 16 P, and its grades only when the duplicate has been silent for 64 P. The 16 P are real time, not the switch's own periods, which is what the first attempt below lacked.
  With a ToR and three transit switches on two machines, probes and the map took 70 to 71% of another rack's link of 200 kbit/s, and now take 9%; 4% without the duplicates (real processes, three samples of 4 s). In the model of the flooders, an outage took 110 P beside three duplicates, and now takes at most 10.
- **Rejected design:** Letting the instance with the lower generation stop. Two machines that start from files without a number both have generation 0, and an instance that stops for good cannot notice its duplicate's end.
- **Failed attempts:**

| Change | Longest wait in each run | Why it was not kept |
|---|---|---|
| After 8 times, a switch outbids its own entry only once in 16 P | 0.28 s, 0.28 s | A slow instance then renews the other's fence too rarely. While one ran once in 10 P, the other's host got about 260 packets in 15 s, against none, in 2 of 2 runs |
| The same, except at ToRs | 2.9 s, 3.2 s | It does not remove the bug, and its effect on the search for misplaced racks was not tested |
| Ordinary changes get 16 times the credit | 7.6 to 15.5 s | The links stay full. The model takes 1,177 P |
| They also get a quarter of the budget's rate as credit | 12.7 to 20.3 s | The links stay full. The model takes 111 P |

- **Test:** `DuplicateSwitchTest` and `DuplicateTorTest`.
