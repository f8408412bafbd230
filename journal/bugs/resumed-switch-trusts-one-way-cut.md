# A resumed switch attracted data to a link that was cut one way

- **Found by:** a model's test of link expiry.
- **Symptom:** For a few periods after a pause, neighbors sent data to a switch whose only way on had been cut meanwhile (simulated).
- **Cause:** An echo of the switch's last probe before the pause counted as a proof for as long as the neighbor had held it. It says nothing about the outgoing direction during the pause.
- **Fix:** A link whose echo is that old is *unverified* until a later probe is echoed. The switch uses it, but advertises no flags through it. Only the first such echo counts, because a starved switch never reads a younger one.
- **Cost:** After a pause of over 9 P, traffic returns one round trip later.
- **Test:** `LinkExpiryTest.ResumedSwitchAttractsNoDataToALinkCutOneWay`.
