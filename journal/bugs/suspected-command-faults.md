# Suspected faults of commands that were not fixed

- **Found by:** a model's reading of the code, and its independent tests of operator commands.
- **Symptom:** none has a script yet.
  - If a security module denies descriptor passing, a successor exits after the commit, which is a ToR crash. By reading only; no such module was available.
  - Held packets ignore a cgroup's memory limit. Not tried; `ulimit -v` and `-d` were.
  - `drain` counts all racks for its majority, and `apply` only those that stay, so both sides of a partition can have one. By reading.
  - A manual `wipe` within milliseconds of a scheduled `kill` was once logged as a restart, and a `suvi restart` during a scheduled `wipe` ended three runs with status 3.
