#!/usr/bin/env bash
# Runs a workload on the product and on each other design of the report stream, which are patches.
# Usage: compare.sh WORKLOAD [flags for "quarry sim run"]
set -euo pipefail
cd "$(dirname "$0")/../.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
for design in product whole grpc gather; do
  cp -r . "$work/$design"
  [ $design = product ] || patch -s -p1 -d "$work/$design" <"experiments/wire/$design.patch"
  go build -C "$work/$design" -o "$work/quarry" ./cmd/quarry
  "$work/quarry" sim run "$@" --report "$work/report.json" >/dev/null 2>&1 || true
  bench/brief "$design" <"$work/report.json"
  rm "$work/report.json"
done
