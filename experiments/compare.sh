#!/usr/bin/env bash
# Runs a workload on the product and on designs that are patches to it, and prints a line for each.
# The patches are right only for a run without faults. Needs Go, git, patch and jq.
#
#   experiments/compare.sh "map --duration 30"                       every design
#   experiments/compare.sh "rated --duration 10" product wire/grpc   chosen ones, in this order
#
# The first argument is a RUN of bench/run, and a design is a patch's path here without its ending.
# Every design, the product too, is built from the commit that the patches were written against, so
# that they never go out of date. BASE names a folder to use in that commit's place.
set -euo pipefail
commit=77b0bec
here=$(cd "$(dirname "$0")" && pwd)
run=${1:?name a workload, as in: experiments/compare.sh \"map --duration 30\"}
shift
(($#)) || set -- product treelayout/pointers logstores/{pebble,etcd} wire/{whole,grpc,gather}

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
if [ -z "${BASE:-}" ]; then
  BASE=$work/base
  mkdir "$BASE"
  git -C "$here/.." archive $commit | tar -x -C "$BASE"
fi
# Without their paths in the build, the copies share Go's cache.
export GOFLAGS="${GOFLAGS:-} -trimpath"

for design in "$@"; do
  cp -R "$BASE/." "$work/tree"
  [ "$design" = product ] || patch -s -p1 -d "$work/tree" <"$here/$design.patch"
  printf '%s: ' "$design"
  # A design may well miss the workload's limits.
  "$work/tree/bench/run" "$run" || true
  rm -rf "$work/tree"
done
