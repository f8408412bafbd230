# Three mistakes in a namespace's routes

- **Found by:** independent testers, models.
- **Symptom:** After a device was down, `netns add` left the rack's route without ECN, and TCP lost 152 packets in 10 s. A prefix of a second rail was reached through the first. After the plugin `sbr`, CHECK failed and `apply` could add no route.
- **Cause:** ECN was set only together with the address. Every port had a route for every prefix. Only the main table was read.
- **Fix:** The rack's route is checked by itself, a prefix is routed by its owner's rail, and routes are kept in the table that has the device's others.
- **Cost:** In an attached namespace, a prefix has no route while the port of its rail is down.
- **Test:** `test_add_restores_ecn_on_the_route_of_the_rack`, `test_prefix_is_reached_by_the_rail_of_its_owner`, `test_routes_that_a_later_plugin_moves_to_another_table_stay_there`.
