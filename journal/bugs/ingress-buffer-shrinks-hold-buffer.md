# Setting `ingress_buffer` shrank the automatic hold buffer

- **Found by:** an independent tester, a model.
- **Symptom:** with `ingress_buffer: 1000`, packets of 200 bytes for a dead rack paused their port after 2.3 s, and stopped its flow to a healthy rack.
- **Cause:** the setting counts packets, so each was charged as a full one. The automatic hold buffer was still sized in bytes.
- **Fix:** its size is converted to those charges, by the mean size of the port's slots. The port's limit in RAM is unchanged.
- **Test:** `HoldBufferTest.ExplicitIngressBufferDoesNotShrinkItForSmallPackets`.
