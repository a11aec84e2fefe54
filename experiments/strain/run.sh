#!/usr/bin/env bash
# Puts three real replicas under strain. Linux only; full and hung need root, for a loop mount.
#
#   run.sh overload RATE   offers RATE bulky reports a second for 12 s
#   run.sh handover        five transfers and five SIGTERMs of the leader, under load
#   run.sh full | hung     fills or freezes the leader's file system, under load
#
# REPLICA_CPUS and LOAD_CPUS are lists for taskset. The replicas listen on eight ports above PORT.
set -euo pipefail
case ${1:-}/$# in
overload/2 | handover/1 | full/1 | hung/1) ;;
*) echo "usage: $0 overload RATE | handover | full | hung" >&2 && exit 2 ;;
esac
cd "$(dirname "$0")/../.."
dir=$(mktemp -d)
port=${PORT:-7430}
export QUARRY_ENDPOINTS=127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2)),127.0.0.1:$((port + 3))
pid=()
bulky=$([[ $1 == overload ]] && echo true || echo false)

finish() {
  set +e
  mountpoint -q "$dir/1" && fsfreeze -u "$dir/1" 2>/dev/null
  jobs -p | xargs -r kill -9 2>/dev/null
  wait 2>/dev/null
  grep -hE 'WARN|ERROR|quarry:' "$dir"/*.log | head -20
  mountpoint -q "$dir/1" && umount "$dir/1"
  rm -rf "$dir"
}
trap finish EXIT
go build -o "$dir" ./cmd/quarry ./experiments/strain
PATH=$dir:$PATH

replica() {
  taskset -c "${REPLICA_CPUS:-0}" quarry meta --data "$dir/$1/data" --listen 127.0.0.1:$((port + $1)) \
    --http 127.0.0.1:$((port + 5 + $1)) 2>>"$dir/$1.log" &
  pid[$1]=$!
}
load() { taskset -c "${LOAD_CPUS:-1-3}" strain -endpoints "$QUARRY_ENDPOINTS" -rate "$1" -for "$2" -bulky="$bulky" 2>&1 & load=$!; }
say() { echo "$(date +%T) $*"; }
figures() {
  say "$(curl -s 127.0.0.1:$((port + 6))/metrics | grep -E '^quarry_(leader|term|overload_refusals_total) ' | xargs)" \
    "peak RSS: $(for p in "${pid[@]}"; do awk '/VmHWM/ {print int($2 / 1024) " MiB"}' "/proc/$p/status"; done | xargs)"
}

if [[ $1 == full || $1 == hung ]]; then
  truncate -s 512M "$dir/image"
  mkfs.ext4 -q -m 0 "$dir/image"
  mkdir "$dir/1"
  mount -o loop "$dir/image" "$dir/1"
fi
replica 1; replica 2; replica 3
quarry init ${QUARRY_ENDPOINTS//,/ } >/dev/null
quarry status --wait 20s >/dev/null
quarry member transfer 1 >/dev/null
load 50000 4s >/dev/null; wait $load

case $1 in
overload)
  figures
  load "$2" 12s
  for _ in 1 2 3 4; do sleep 3; figures; done
  wait $load
  figures
  ;;
handover)
  load 200000 24s
  sleep 2
  for n in 2 3 1 2 1; do say transfer; quarry member transfer $n >/dev/null; sleep 1; done
  for n in 1 2 3 1 2; do
    quarry member transfer $n >/dev/null; sleep 1
    say SIGTERM; kill "${pid[n]}"; wait "${pid[n]}"; sleep 1
    say restart; replica $n; quarry status --wait 20s >/dev/null
  done
  wait $load
  ;;
full)
  load 200000 18s
  sleep 1
  say fill; fallocate -l 1G "$dir/1/filler" 2>/dev/null || cat /dev/zero >>"$dir/1/filler" 2>/dev/null || true
  wait $load
  quarry status || true
  kill -0 "${pid[1]}" 2>/dev/null && exit 1
  say "make room, restart"; rm "$dir/1/filler"; replica 1
  quarry status --wait 20s
  ;;
hung)
  load 200000 10s
  sleep 2
  say freeze; fsfreeze -f "$dir/1"
  sleep 6
  quarry status || true
  say thaw; fsfreeze -u "$dir/1"
  wait $load
  quarry status --wait 20s
  ;;
esac
