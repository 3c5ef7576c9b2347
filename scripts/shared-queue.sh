#!/bin/bash
# Measures control delay while bulk data fills real FIFO queues, at each level of protection.
#
# Each member runs `vatrena probe` in its own network namespace. A token bucket filter with a
# 200 ms queue limits its uplink and its downlink. Needs root, iproute2 and python3.
#
# Usage: scripts/shared-queue.sh SCENARIO [PROTECTION...]
#   equal           every link has the configured rate
#   slow-member     member 0 has, and is configured with, a quarter of the others' rate
#   overconfigured  every downlink has half of the configured rate
set -euo pipefail

scenario=${1:?expected a scenario: equal, slow-member or overconfigured}
protections=("${@:2}")
((${#protections[@]})) || protections=(none egress grants full)
vatrena=$(realpath "${VATRENA:-target/release/vatrena}")
member_count=${MEMBER_COUNT:-8}
link_mbit_s=${LINK_MBIT_S:-400}
duration_s=${DURATION_S:-10}
congestion_control=${CONGESTION_CONTROL:-cubic}
prefix=vatrena-$$
directory=$(mktemp -d)
namespaces=()

remove_resources() {
  jobs -p | xargs -r kill 2>/dev/null || true
  for namespace in "${namespaces[@]}"; do ip netns delete "$namespace"; done
  rm -r "$directory"
}
trap remove_resources EXIT

add_namespace() {
  ip netns add "$1"
  namespaces+=("$1")
}

limit_device() { # namespace, device, Mbit/s
  ip -n "$1" link set "$2" up gso_max_size 16384
  tc -n "$1" qdisc add dev "$2" root tbf rate "$3mbit" burst 64kb latency 200ms
}

add_namespace "$prefix-switch"
ip -n "$prefix-switch" link add switch up type bridge
for ((index = 0; index < member_count; index++)); do
  downlink_mbit_s=$link_mbit_s configured_mbit_s=$link_mbit_s
  case $scenario in
    equal) ;;
    slow-member) ((index > 0)) || downlink_mbit_s=$((link_mbit_s / 4)) configured_mbit_s=$((link_mbit_s / 4)) ;;
    overconfigured) configured_mbit_s=$((2 * link_mbit_s)) ;;
    *) echo "unknown scenario $scenario" >&2 && exit 2 ;;
  esac
  address=192.0.2.$((index + 1))
  add_namespace "$prefix-$index"
  ip -n "$prefix-switch" link add "port$index" master switch type veth peer uplink netns "$prefix-$index"
  ip -n "$prefix-$index" address add "$address/24" dev uplink
  limit_device "$prefix-$index" uplink "$configured_mbit_s"
  ip -n "$prefix-$index" route replace 192.0.2.0/24 dev uplink congctl "$congestion_control"
  limit_device "$prefix-switch" "port$index" "$downlink_mbit_s"
  "$vatrena" member init --dir "$directory/$index" --name "member-$index" --host "$address" \
    --bulk-mbit-s "$configured_mbit_s" >/dev/null
done

for protection in "${protections[@]}"; do
  for ((index = 0; index < member_count; index++)); do
    ip netns exec "$prefix-$index" "$vatrena" probe --dir "$directory/$index" --json --wait-s 20 \
      --duration-s "$duration_s" --protection "$protection" "$directory"/*/descriptor.toml \
      >"$directory/$index.json" 2>"$directory/$index.log" &
  done
  for job in $(jobs -p); do wait "$job" || { cat "$directory"/*.log >&2 && exit 1; }; done
  python3 - "$scenario" "$protection" "$directory/0.json" <<'PYTHON'
import json, sys

members = json.load(open(sys.argv[3]))["members"]
p50, p99, worst = (max(member[key] for member in members) / 1e3 for key in ("p50_us", "p99_us", "max_us"))
rates = [member["bulk_received_mbit_s"] for member in members]
print(
    f"{sys.argv[1]} {sys.argv[2]}: worst receiver p50 {p50:.1f} ms, p99 {p99:.1f} ms, max {worst:.1f} ms;"
    f" bulk received {min(rates)} to {max(rates)} Mbit/s"
)
PYTHON
done
