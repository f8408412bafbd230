# Frames fell between the steps of `netns add` and `delete`

- **Found by:** independent testers, models.
- **Symptom:** A program that was already sending lost 1 to 3 datagrams in each attachment, and its backlog at a deletion. The repair of a down device lost up to 200 of 200 IPv6 packets that had waited for it.
- **Cause:** The routes came before the ToR had the device, and stayed until its deletion. The device came up before its IPv6 address.
- **Fix:** A new device is down until the ToR has it. One `ip` process then adds the addresses, sets it up and adds the routes. Neither the ToR nor the command goes on before Linux has activated the IPv6 address, which a busy machine had shown as a lost first ping. Before a deletion, a `SendBarrier` removes the routes and blocks the source addresses, so calls fail while the backlog drains and the host still receives.
- **Cost:** Other attachments wait while that last backlog drains. With `conf.all.rp_filter`, no barrier is set, because the host would discard what it receives; a running sender then loses its backlog, which is counted. So does one that needs no route.
- **Test:** `test_each_call_during_an_attachment_fails_or_delivers`, `test_each_call_during_a_deletion_fails_or_delivers`, `test_refused_deletion_restores_the_routes`, `test_packets_that_wait_for_a_down_device_outlast_its_repair`.
