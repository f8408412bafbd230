# `/sys/fs/cgroup` and `/proc` were taken for the process's own

- **Found by**: a model's independent test of release 0.4.0.
- **Symptoms**: under `ip netns exec` a ToR ignored its memory limit. Under cgroup version 1 it ignored the limit of an ancestor that was not mounted. With the `/proc` of a parent PID namespace, `status` showed other processes' states, and the supervisor restarted nothing.
- **Causes**: `ip netns exec` mounts a new sysfs, whose `/sys/fs/cgroup` is empty, and a missing file meant no limit. Only `memory.limit_in_bytes` was read. `/proc/PID` uses the IDs of the namespace that mounted it.
- **Fixes**: an empty `/sys/fs/cgroup` is read through `/proc/1/root`, for the CPU quota too; `up` warns if that is not permitted either. `hierarchical_memory_limit` counts. Every command on a fabric refuses unless `NSpid` in `/proc/self/status` has one ID.
- **Rejected**: comparing `/proc/self` with `getpid()`, which can be equal by chance. Mounting the cgroup file system again, which needs a private mount namespace in every switch and mount options that match the machine's.
- **Limits**: the usage of an unmounted version 1 ancestor is unknown, so only the own cgroup's counts against its limit. Version 2 shows nothing above the cgroup namespace. No ToR can apply backpressure for such a limit: its inputs are the same with and without it until the kernel kills a process, and a fixed bound low enough for any limit would hold no backlog. A limit on the fabric's own cgroup avoids that.
- **Tests**: `test_inherited_mounts.py`, `ReadsTheLimitOfAVersion1AncestorThatIsNotMounted`.
