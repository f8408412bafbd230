# A namespace lost packets while it waited for ARP

- **Found by:** a model's independent tests of host ports and of overload.
- **Symptom:** 400 to 1,400 UDP packets vanished uncounted, and others were reordered, if the ToR was late for a host's first packets or paused during Linux's periodic check of the gateway.
- **Cause:** `netns add` left the neighbors to dynamic ARP, which a paused ToR does not answer. Linux holds `unres_qlen_bytes` for an unresolved entry, and later packets can pass those.
- **Fix:** the gateway and the rack's other hosts have permanent entries, since the ToR's MAC address is constant. `apply` adds those of new hosts. A device that Suvi creates also has a large `ucast_solicit`, so a dynamic entry, once resolved, outlasts a pause.
- **Cost:** one entry for each host of the rack.
- **Test:** `tests/system/test_host_neighbors.py`.
