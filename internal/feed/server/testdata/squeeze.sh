#!/usr/bin/env bash
# squeeze.sh QUARRY PACKETS_A_SECOND [QUEUE [LOSE_ONE_IN]]
#
# Runs squeeze.json, or $WORKLOAD, in a network namespace of its own.
# For 6 s the feed server's packets pass a link that carries only so many, whatever their size, queues 8mb or
# QUEUE, and drops the rest without telling the sender. LOSE_ONE_IN, a power of two, drops more.
set -eu
[ -n "${SQUEEZE_INSIDE:-}" ] || SQUEEZE_INSIDE=1 exec unshare --map-root-user --net "$0" "$@"
quarry=$1 packets=$2 queue=${3:-8mb} lose=${4:-}
output=$(mktemp)
trap 'rm -f "$output"' EXIT

# What enters "link" comes back to loopback. What enters "hole" has the wrong address for that.
mac=02:00:00:00:00:02
ip link set lo address $mac mtu 60000 up
for setting in route_localnet accept_local; do echo 1 >/proc/sys/net/ipv4/conf/all/$setting; done
for device in link hole; do
  ip link add name $device mtu 60000 up type veth peer name $device-end mtu 60000
  ip link set dev $device-end up
done
ip link set dev link-end address $mac
carry() { tc qdisc replace dev link root tbf rate $(($1 * 65000))bps mpu 65000 burst 2mb limit "$queue"; }
divert() { tc filter add dev lo egress protocol ip pref "$1" u32 match ip sport "$port" 0xffff "${@:3}" action mirred egress redirect dev "$2"; }
carry "$packets"
tc qdisc add dev lo clsact

"$quarry" sim run "${WORKLOAD:-$(dirname "$0")/squeeze.json}" >"$output" 2>&1 &
until grep -q Running "$output"; do
  kill -0 $! 2>/dev/null || { cat "$output" && exit 1; }
  sleep 0.1
done
sleep 3
# The feed server's port is the one of its own with the most connections.
feed=$(pgrep -P $! -f ' feed ')
port=$(ss -Htnp state established | grep "pid=$feed," | awk '{sub(/.*:/, "", $3); print $3}' | sort | uniq -c | sort -rn | awk 'NR == 1 {print $2}')
[ -z "$lose" ] || divert 1 hole match u16 0 "$(printf 0x%x $((lose - 1)))" at 4
divert 2 link
sleep 6
tc -s qdisc show dev link | grep Sent
tc filter del dev lo egress
wait $! || true
grep -E '^(Feeds|delivery|resolved|feed_)' "$output"
