#!/usr/bin/env bash
# Runs an OpenMPI all-reduce on four servers: on one rail, on all four, and on three while the
# fourth's ToR dies under another job. Needs root, openmpi-bin and libopenmpi-dev.
# $SUVI names the program.
set -euo pipefail

examples=$(dirname "$(realpath "$0")")
SUVI=$(realpath "$(command -v "${SUVI:-$examples/../build/bin/suvi}" || command -v suvi)")
directory=$(mktemp -d)
export SUVI SUVI_RUN_DIR=$directory/run
trap '"$SUVI" down >/dev/null; rm -r "$directory"' EXIT

mpicc -O2 -o "$directory/all_reduce" "$examples/mpi_all_reduce.c"
"$SUVI" generate --rails 4 --pods 2 --tors-per-pod 4 --aggs-per-pod 2 --spines-per-plane 1 \
  --hosts-per-rack 2 --link-rate 100Mbit --base-port "${BASE_PORT:-11000}" >"$directory/fabric.yaml"
"$SUVI" up "$directory/fabric.yaml" >/dev/null
"$SUVI" netns add server-{0..3} >/dev/null

# It stands in for ssh: mpirun gives it a host name and a shell command.
cat >"$directory/agent" <<'END'
#!/bin/sh
host=$1
shift
exec "$SUVI" netns exec "$host" sh -c "$*"
END
chmod +x "$directory/agent"

# Takes devices, over which OpenMPI stripes each large message, a size in MiB, and a step count.
run_all_reduce() {
  "$SUVI" netns exec server-0 mpirun --allow-run-as-root --host server-0,server-2,server-1,server-3 \
    --bind-to none --mca mpi_yield_when_idle 1 --mca plm_rsh_agent "$directory/agent" \
    --mca pml ob1 --mca btl tcp,self --mca btl_tcp_if_include "$1" --mca oob_tcp_if_include eth0 \
    --mca coll_tuned_use_dynamic_rules 1 --mca coll_tuned_allreduce_algorithm ring \
    "$directory/all_reduce" $(($2 << 20)) "$3" </dev/null | awk '!/warm/ {printf " %s", $3}' |
    sed "s/.*/$1, $2 MiB, seconds for each step:&\n/"
}

echo "One rail allows 4.21 s for 32 MiB."
run_all_reduce eth0 32 3
run_all_reduce eth0,eth1,eth2,eth3 32 5

echo "Two jobs; the ToR of eth3 is dead from second 4 to second 7."
run_all_reduce eth0,eth1,eth2 12 16 &
run_all_reduce eth3 4 16 &
sleep 4
"$SUVI" fault kill tor-0-3
sleep 3
"$SUVI" fault restart tor-0-3
wait
