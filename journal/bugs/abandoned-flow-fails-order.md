# `order` failed after a long pause of a source ToR that lost nothing

- **Found by:** a tester of the new [rule for giving up](../expiry-permits-a-drop.md), a model.
- **Symptom:** A ToR was paused for 4 times `hold_timeout`. All 852 packets that its host had sent arrived, and the run failed with "did not complete".
- **Cause:** A ToR's own downtime no longer exempts a loss. But a traffic host abandons its flows once its port has been silent for 3 times `hold_timeout`, and the checker took an incomplete flow for a loss.
- **Fix:** That downtime explains an incomplete flow only if no packet is known to be missing and the ToR gave none up. Letting the host wait was not built: it cannot know whether a ToR that another command paused will return.
- **Test:** `HostMayAbandonAFlowThatHasLostNothingOnlyInALongOne`.
