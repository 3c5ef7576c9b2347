#!/bin/bash
# Runs a workload over the kernel's TCP with an MTU of 1500, a one-way delay of DELAY_MS (15) on every
# path, and a loss of LOSS_PERCENT (0.1) of the packets between validators.
#
# Each validator has its own network namespace. VALIDATOR_COUNT replaces the workload's. REPORT names a
# file for the full report, and LOG_DIRECTORY a directory for the validators' logs. The exit status is
# 3 if a promise was violated. Needs root, iproute2 and python3.
#
# Usage: scripts/lossy-network.sh WORKLOAD [OPTION OF vatrena-bench generate...]
set -euo pipefail

workload=${1:?expected a workload file, such as workloads/lossy-bare-quorum.toml}
validator_count=${VALIDATOR_COUNT:-$(sed -n 's/^validators = \([0-9]*\)$/\1/p' "$workload")}
source "$(dirname "$0")/namespaces.sh"
source "$(dirname "$0")/namespace-workload.sh"

# A late switch would add to the delay.
coproc switch {
  exec nice --adjustment=-10 ip netns exec "$prefix-switch" "$bench" switch \
    --host-count $((validator_count + 1)) --lossy-host-count "$validator_count" \
    --delay-ms "${DELAY_MS:-15}" --loss-percent "${LOSS_PERCENT:-0.1}"
}
read -r _ <&"${switch[0]}"

for ((index = 0; index <= validator_count; index++)); do
  add_namespace "$prefix-$index"
  ip -n "$prefix-switch" link set "uplink$index" netns "$prefix-$index"
  ip -n "$prefix-$index" link set lo up
  ip -n "$prefix-$index" link set "uplink$index" up txqueuelen 20000
  ip -n "$prefix-$index" address add "$(get_address "$index")/24" dev "uplink$index"
  # A new namespace lacks this setting of deploy/90-vatrena.conf.
  ip netns exec "$prefix-$index" sh -c 'echo 0 >/proc/sys/net/ipv4/tcp_slow_start_after_idle'
done

run_workload "$workload" "${@:2}"
