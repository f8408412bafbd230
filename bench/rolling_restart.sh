#!/usr/bin/env bash
# Drains a spine, and then restarts every aggregation switch and spine, under 50% load.
# Usage: bench/rolling_restart.sh [PRESET [DURATION [SEED [GENERATE_OPTION]...]]]
set -euo pipefail
suvi=${SUVI:-$(dirname "$0")/../build/bin/suvi}
directory=$(mktemp -d)
export SUVI_RUN_DIR=$directory/run
trap 'wait; "$suvi" down; rm -r "$directory"' EXIT

"$suvi" generate --preset "${1:-small}" "${@:4}" >"$directory/topology.yaml"
"$suvi" workload uniform --topology "$directory/topology.yaml" --inter-pod --load 0.5 \
  --duration "${2:-12s}" --seed "${3:-1}" >"$directory/flows.csv"
"$suvi" up "$directory/topology.yaml"
"$suvi" run --flows "$directory/flows.csv" --output-dir "$directory/result" &
run_pid=$!

sleep 1
TIMEFORMAT='drain: %R s'
time "$suvi" drain spine-0-0
sleep 1
"$suvi" undrain spine-0-0
TIMEFORMAT='rolling restart: %R s'
time "$suvi" restart --transit | echo "$(wc -l) switches restarted"
if ! kill -0 "$run_pid" 2>/dev/null; then
  echo "the load ended before the last restart; give a longer DURATION" >&2
  exit 3
fi

status=0
wait "$run_pid" || status=$?
"$suvi" stats | sed '1,/^$/d'
exit "$status"
