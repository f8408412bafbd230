# An exited container's TCP data in a tunnel over its port was lost

- **Found by**: a model's independent test of recent fixes.
- **Symptom**: 91 KB of 2 MB arrived over VXLAN.
- **Cause**: the release waited only for sockets whose destination's route names the port itself.
- **Fix**: it also waits for those on a virtual device that has no link in another namespace, such as a tunnel or a bridge. The route lookup includes the source address.
- **Cost**: undeliverable data in a tunnel over another device delays the release by `hold_timeout`.
- **Test**: `test_last_tcp_data_in_a_tunnel_arrives`.
