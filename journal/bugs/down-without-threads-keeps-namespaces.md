# `suvi down` without threads left namespaces and devices

- **Found by:** a model's independent test of host ports.
- **Symptom:** when it could not create a thread, `down` exited with 0 and removed no namespace or TAP device.
- **Cause:** `std::async` had moved the function into the failed thread, so the deferred call had an empty path.
- **Fix:** `std::async` gets a copy. The other deferred calls capture only `this`, or already get a copy.
- **Cost:** Not measured.
- **Test:** `test_down_without_threads_removes_the_namespaces`.
