# Refused hellos could displace all events

- **Found by:** a model's reading of the link handshake.
- **Symptom:** Hellos with alternating wire versions, which need no key, each recorded an event. The log keeps 1,024.
- **Cause:** Each change of a link's mismatch was recorded.
- **Fix:** After a burst of five, a link records one change in each `hold_timeout`.
- **Cost:** `status` can name the previous cause for that long.
- **Test:** `LinkTermsTest.AlternatingRefusalsDisplaceNoEvents`.
