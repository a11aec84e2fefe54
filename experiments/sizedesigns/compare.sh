#!/usr/bin/env bash
# Prints, as CSV, the heartbeat p99 of the map workload against the number of clients that ask for
# the size of the whole keyspace back to back, for each design. Needs Go and jq.
#
#   experiments/sizedesigns/compare.sh > sizes.csv
#
# DESIGNS, CLIENTS, REGIONS and DURATION (seconds) override the defaults below. A figure of inf means
# that over 1% of the work was never answered, and a row without figures that no report was written.
set -euo pipefail
cd "$(dirname "$0")/../.."
: "${DESIGNS:=index inline-sums snapshot-scan chunked-scan locked-scan}"
: "${CLIENTS:=0 4 16 50}" "${REGIONS:=2000000}" "${DURATION:=20}"

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# The other designs take the index's place by way of one changed import, in a copy of one file.
sed 's|"quarry.example/quarry/server/internal/replica/sizeindex"|sizeindex "quarry.example/quarry/server/experiments/sizedesigns"|' \
  internal/replica/regionmap/map.go >"$work/map.go"
# A replica's trial reads ask for the whole keyspace, which to a scanning design is one more client.
sed 's|position, region.Range{})|position, region.Range{End: []byte{0}})|' internal/replica/pulse.go >"$work/pulse.go"
if cmp -s internal/replica/regionmap/map.go "$work/map.go" || cmp -s internal/replica/pulse.go "$work/pulse.go"; then
  echo "compare.sh: a line that this script replaces is no longer in the product" >&2 && exit 2
fi
jq -n --arg from "$PWD/internal" --arg to "$work" \
  '{Replace: {"\($from)/replica/regionmap/map.go": "\($to)/map.go", "\($from)/replica/pulse.go": "\($to)/pulse.go"}}' >"$work/overlay.json"
go build -o "$work/shipped" ./cmd/quarry
go build -overlay "$work/overlay.json" -o "$work/others" ./cmd/quarry

echo design,size_clients,heartbeat_worst_window_p99_ms,heartbeat_p50_ms,size_p99_ms,sizes_per_s,inexact_sizes,busiest_replica_cores,replica_peak_mib,void
for clients in $CLIENTS; do
  jq --argjson clients "$clients" --argjson regions "$REGIONS" --argjson duration "$DURATION" '
    .duration_s = $duration | .cluster.regions = $regions
    | .load |= map(select(.kind != "size"))
    | if $clients > 0 then .load += [{kind: "size", clients: $clients}] else del(.limits.size_p99_ms) end
  ' internal/sim/workload/workloads/map.json >"$work/workload.json"
  for design in $DESIGNS; do
    binary=others
    if [ "$design" = index ]; then binary=shipped; fi
    rm -rf "$work/report.json" "$work"/quarry-sim-*
    # Most designs are expected to miss the workload's limits.
    TMPDIR=$work SIZE_DESIGN=$design "$work/$binary" sim run "$work/workload.json" --report "$work/report.json" >&2 || true
    if [ ! -s "$work/report.json" ]; then
      echo "$design,$clients,,,,,,,,"
      continue
    fi
    jq -r --arg design "$design" --argjson clients "$clients" '
      def figure: if . == null then "" elif . > 1e8 then "inf" else (. * 100 | round) / 100 end;
      [.processes[] | select(.role == "meta")] as $replicas
      | [$design, $clients,
         (.heartbeat.worst_window_p99_ms, .heartbeat.p50_ms, .size.p99_ms, .size.answered_per_s | figure),
         ([.limits[] | select(.name == "inexact_size_answers").measured] | add),
         ($replicas | map(.cpu_cores) | max | figure), ($replicas | map(.peak_rss_bytes) | max / 1048576 | round), .void]
      | join(",")
    ' "$work/report.json"
  done
done
