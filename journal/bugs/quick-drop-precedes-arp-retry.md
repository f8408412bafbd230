# Packets were dropped after a long outage between machines had healed

- **Found by:** a model's independent test of several machines.
- **Symptom:** A machine lost its carrier for 7 s. Packets that were sent up to 0.39 s after its return were dropped as `hold_timeout`.
- **Cause:** Linux repeats an ARP request once a second. The removal of a link allowed for that, but the [short wait](quick-drop-precedes-handshake.md) for a rack that was given up did not.
- **Fix:** Off loopback, that wait includes the ARP interval, whatever `hold_timeout` is.
- **Cost:** There, the ICMP error for a dead rack comes 1.1 s later.
- **Test:** `GiveUpEvidenceTest.PacketForAReturnedMachineOutlastsTheArpRetry`.
