# Frames fell between the steps of `netns add` and `delete`

- **Found by:** independent testers, models.
- **Symptom:** A program that was already sending lost 1 to 3 datagrams in each attachment, and its backlog at a deletion. The repair of a down device lost up to 200 of 200 IPv6 packets that had waited for it.
- **Cause:** The routes came before the ToR had the device, and stayed until its deletion. The device came up before its IPv6 address.
- **Fix:** A new device is down until the ToR has it. One `ip` process then adds the addresses, sets it up and adds the routes. Neither the ToR nor the command goes on before Linux has activated the IPv6 address, which a busy machine had shown as a lost first ping. Before a deletion, a `SendBarrier` removes the routes and blocks the source addresses, so calls fail while the backlog drains and the host still receives.
- **Cost:** Other attachments wait while that last backlog drains. A sender that needs no route still loses its backlog, which is counted.
- **Later:** With `conf.all.rp_filter`, the first barrier did nothing, because a host without routes would discard what it receives. Linux applies the larger of that value and a device's own, so the barrier now moves it to the other devices for its duration. Each filters as before, also if the command is killed. A routing rule cannot do it, since the reverse lookup looks like that of a socket of root.
- **Test:** `test_each_call_during_an_attachment_fails_or_delivers`, `test_each_call_during_a_deletion_fails_or_delivers`, `test_refused_deletion_restores_the_routes`, `test_deletion_leaves_the_reverse_path_filters_as_they_were`, `test_packets_that_wait_for_a_down_device_outlast_its_repair`.
