#!/usr/bin/env bash
# Runs an OpenMPI ring all-reduce of 16 MiB on 16 hosts, under the policies ecmp and suvi.
# Needs root, and the packages openmpi-bin and libopenmpi-dev. $SUVI names the program.
set -euo pipefail

examples=$(dirname "$(realpath "$0")")
suvi=$(realpath "$(command -v "${SUVI:-$examples/../build/bin/suvi}" || command -v suvi)")
directory=$(mktemp -d)
export SUVI_RUN_DIR=$directory/run
trap '"$suvi" down >/dev/null; rm -r "$directory"' EXIT

mpicc -O2 -o "$directory/all_reduce" "$examples/mpi_all_reduce.c"
"$suvi" generate --pods 4 --tors-per-pod 2 --aggs-per-pod 2 --spines-per-plane 2 \
  --hosts-per-rack 2 --link-rate 100Mbit --base-port "${BASE_PORT:-11000}" >"$directory/fabric.yaml"

# It stands in for ssh: mpirun gives it a host name and a shell command.
cat >"$directory/agent" <<'END'
#!/bin/sh
host=$1
shift
exec "$SUVI" netns exec "$host" sh -c "$*"
END
chmod +x "$directory/agent"
# In rank order. Neighbors in the ring are in different pods.
printf 'host-%d\n' 0 4 8 12 1 5 9 13 2 6 10 14 3 7 11 15 >"$directory/hosts"

echo "The host links allow a step of 2.63 s."
for policy in ecmp suvi; do
  echo "policy $policy"
  "$suvi" up "$directory/fabric.yaml" --set "policy=$policy" >/dev/null
  "$suvi" netns add {0..15} >/dev/null
  # The ranks share this machine's cores with the switches, so they must not be pinned or spin.
  SUVI=$suvi "$suvi" netns exec 0 mpirun --allow-run-as-root -np 16 --hostfile "$directory/hosts" \
    --map-by node --bind-to none --mca mpi_yield_when_idle 1 \
    --mca plm_rsh_agent "$directory/agent" --mca pml ob1 --mca btl tcp,self \
    --mca coll_tuned_use_dynamic_rules 1 --mca coll_tuned_allreduce_algorithm ring \
    "$directory/all_reduce" $((16 << 20)) 3
  "$suvi" down >/dev/null
done
