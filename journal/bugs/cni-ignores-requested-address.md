# CNI ADD gave another address than the requested one

- **Found by:** a model's review.
- **Symptom:** A request for `fd00:5:0:1::77` got `::2`, and `args.cni.ips` was ignored.
- **Cause:** Any address of a port's /64 named that port.
- **Fix:** Such a request fails with code 7. `args.cni.ips`, and a list in `IP=`, are read.
- **Cost:** A runtime that relied on the other address must request `::2`.
- **Test:** `test_container_gets_the_requested_address_or_none`.
