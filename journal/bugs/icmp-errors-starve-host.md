# ICMP errors held up a host's other traffic

- **Found by:** a model's independent test of host ports.
- **Symptom:** While a host sent UDP at its link rate to an address that nobody has, its other packets waited 4 to 11 s.
- **Cause:** Each such packet got an error, which is longer than its cause and goes ahead of data.
- **Fix:** Every kind of ICMP error has the rate limit of those for packets that are given up. Each kind has its own, so a flood of one hides no other.
- **Failed attempts:** The first fix also charged packets that get no error, so multicast used up the limit (`GatewayTest.PacketsWithoutAnErrorLeaveTheRateLimitUnused`).
- **Cost:** Beyond a burst of 16, not every dropped packet gets an error. All are still counted.
- **Test:** `GatewayTest.ErrorsLeaveTheHostLinkToOtherTraffic`.
