# `delivered_s` preceded the link delay

- **Found by:** an independent tester, a model.
- **Symptom:** At 800 Gbit/s, 28 of 40 lone packets seemed to cross 400 ns of links in less.
- **Cause:** The completion notice carries the time in units of 256 ns, rounded down.
- **Fix:** It is rounded up; the times are now 476 to 706 ns (simulated). Nanoseconds would repeat after 2 s, or need a longer notice and 4 more bytes for each flow.
- **Test:** `DeliveryTimeIsNeverEarly`.
