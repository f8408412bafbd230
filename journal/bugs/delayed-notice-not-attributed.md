# A fault that delayed a flow's completion notice was not named

- **Found by:** a model's comparison of the page with control runs.
- **Symptom:** With three uplinks of a ToR cut, 4 of the 20 slowest flows were *unknown*, though the cuts caused 90% of their delay.
- **Cause:** Their receivers were sending to that ToR, so each notice waited in the receiver's port. Only the flow's own paths were searched.
- **Fix:** If the data arrived in time, and a fault held back a flow of the receiver meanwhile, that fault is named. All 16 such flows of four runs name it.
- **Failed attempts:** The guess was traffic displaced onto their paths. Requiring a late last send found none: the socket buffers hold the flow.
- **Cost:** None.
- **Test:** `test_fault_that_delays_a_flow_through_other_traffic_is_named`.
