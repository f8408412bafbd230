# The ToR took the port from a namespace that was in use

- **Found by:** a model's independent tests of host ports and of the environment.
- **Symptom:** an attached container lost its port within a second if its main thread exited, if only a mount outside `/run/netns` named it, or if `/proc` had `hidepid`.
- **Cause:** the search for users covered only `/run/netns` and the main threads that the ToR could see.
- **Fix:** it covers the ToR's mount table, and every thread. A ToR that cannot see process 1 releases nothing; the next `netns add` or `netns delete` does.
- **Cost:** under `hidepid`, an exited container's namespace stays until then.
- **Test:** `test_namespace_outlasts_the_main_thread_of_its_process`, `test_namespace_lasts_while_any_mount_names_it` and `test_tor_keeps_a_namespace_whose_process_it_cannot_see`.
