#!/usr/bin/env bash
# Sourced by the scripts that run a planner beside the simulator's own cluster.
scratch=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -rf "$scratch"' EXIT

await() { until "$@" >/dev/null; do kill -0 "$sim" && sleep 0.2 || exit; done; }

# start QUARRY WORKLOAD [FLAG...] returns once the replicas serve, and aims later commands at them.
start() {
  "$1" sim run "${@:2}" >"$scratch/sim" 2>&1 &
  sim=$!
  await grep -s ^Loading "$scratch/sim"
  QUARRY_ENDPOINTS=$(sed -n 's/^meta-.* listens at \(.*\), and.*/\1/p' "$scratch/sim" | paste -sd ,)
  export QUARRY_ENDPOINTS
}

finish() {
  wait "$sim" || true
  cat "$scratch/sim"
}
