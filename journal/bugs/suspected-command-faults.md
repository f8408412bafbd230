# Suspected faults of commands that were not fixed

- **Found by:** a model's reading of the code, and its independent tests of operator commands.
- **Symptom:** none has a script yet.
  - Held packets ignore a cgroup's memory limit. Not tried; `ulimit -v` and `-d` were.
