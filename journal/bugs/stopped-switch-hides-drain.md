# Connected machines took both paths of a rack, beside a dead or separated switch

- **Found by:** a model's independent test of operator commands.
- **Symptom:** one machine drained its dead spine, and another drained a rack's cut link to the other spine. After both repairs the rack had no path, and lost all packets.
- **Cause:** only a switch floods its drain. The other machine took its stale entry for a path that is down. The majority rule held for the machine, not for the switch.
- **Fix:** on several machines, `drain` needs the switch, or a local end of the link, to run and to reach most racks or every other machine.
- **Cost:** there, a dead or separated switch cannot be drained. Its links can, from their other ends.
- **Related:** `apply` on such a switch's machine [removes its link unseen](removed-link-counts-as-path.md) too.
- **Test:** `test_switch_that_cannot_flood_a_drain_is_not_drained`.
