#!/bin/bash
# Runs a workload on validators whose control, bulk and client traffic share real FIFO queues.
#
# Each validator has its own network namespace, with links of LINK_MBIT_S, and a `bulk_mbit_s` of
# CONFIGURED_PERCENT of that. REPORT names a file for the full report, and LOG_DIRECTORY a directory
# for the validators' logs. The exit status is 3 if a promise was violated. Needs root, iproute2 and python3.
#
# Usage: scripts/shared-queue-ledger.sh WORKLOAD [OPTION OF vatrena-bench generate...]
set -euo pipefail

workload=${1:?expected a workload file, such as workloads/shared-queue.toml}
validator_count=$(sed -n 's/^validators = \([0-9]*\)$/\1/p' "$workload")
link_mbit_s=${LINK_MBIT_S:-100}
source "$(dirname "$0")/namespaces.sh"
source "$(dirname "$0")/namespace-workload.sh"

for ((index = 0; index < validator_count; index++)); do
  add_host "$index" "$link_mbit_s" "$link_mbit_s"
done
add_host "$validator_count" 10000 10000

run_workload "$workload" --set "bulk_mbit_s=$((link_mbit_s * ${CONFIGURED_PERCENT:-160} / 100))" "${@:2}"
