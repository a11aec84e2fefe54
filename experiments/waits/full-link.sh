#!/usr/bin/env bash
# Runs full-link.json in a network namespace of its own, in which each feed server sends at most 100 Mbit/s.
# $WORKLOAD, $RATE and $QUEUE change those, and the link's queue of 2mb.
# Usage: experiments/waits/full-link.sh QUARRY [FLAG...]
set -euo pipefail
[ -n "${FULL_LINK_INSIDE:-}" ] || FULL_LINK_INSIDE=1 exec unshare --map-root-user --net "$0" "$@"
here=$(dirname "$0") quarry=$1 work=$(mktemp -d)
shift
trap 'rm -rf "$work"' EXIT
ip link set lo up mtu 1500
timeout 90 "$quarry" sim run "${WORKLOAD:-$here/full-link.json}" --scratch "$work" --report "$work/report" "$@" >"$work/log" 2>&1 &
run=$!
until grep -qs 'Set up in' "$work/log"; do
  kill -0 $run || { cat "$work/log" && exit 1; }
  sleep 0.1
done
tc qdisc add dev lo root handle 1: htb
class=0
while read -r port; do
  tc class add dev lo parent 1: classid 1:$((++class)) htb rate "${RATE:-100mbit}" quantum 1500
  tc qdisc add dev lo parent 1:$class bfifo limit "${QUEUE:-2mb}"
  tc filter add dev lo parent 1: protocol ip u32 match ip sport "$port" 0xffff flowid 1:$class
done < <(pgrep -aP "$(pgrep -P $run)" | sed -nE 's/.* feed .*--listen[ =][0-9.]+:([0-9]+).*/\1/p')
wait $run || true
echo "$class links: $("$here/../../bench/brief" <"$work/report")"
"$here/../delivery/summary" <"$work/report"
