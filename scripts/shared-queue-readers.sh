#!/bin/bash
# Checks on real FIFO queues that clients make no control messages late.
#
# READER_COUNT (default 64) log readers with credentials each demand the whole log, which together is far
# more than the links carry. There is one run of shared-queue-ledger.sh for each of VALIDATOR_COUNTS
# (default "3 7") and CONFIGURED_PERCENTS (default "100 400"). The script fails if over 0.1% of a run's
# control messages exceed Δ, if under 95% of its payments commit, or if the history checker reports a
# violation. Run it on an idle machine. Needs root, iproute2 and python3.
set -euo pipefail

directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
exit_status=0

for validator_count in ${VALIDATOR_COUNTS:-3 7}; do
  cat >"$directory/workload.toml" <<TOML
name = "shared-queue-readers"
seed = 1
validators = $validator_count
clients = 50
accounts = 5000
delta_ms = 100

[traffic]
payer_zipf = 0.0
payee_zipf = 0.0
ingress_zipf = 0.0
payment_bytes = [{ size = 2048, weight = 1 }]
duplicate_percent = 0
overdraft_percent = 0
invalid_percent = 0
log_readers = ${READER_COUNT:-64}
lookups_per_second = 50

[[phase]]
duration_s = 20
rate = 1000
TOML
  for configured_percent in ${CONFIGURED_PERCENTS:-100 400}; do
    echo -n "$validator_count validators, bulk_mbit_s at $configured_percent%: "
    CONFIGURED_PERCENT=$configured_percent REPORT=$directory/report.json \
      "$(dirname "$0")/shared-queue-ledger.sh" "$directory/workload.toml" || (($? == 3))
    python3 - "$directory/report.json" <<'PYTHON' || exit_status=1
import json, sys

report = json.load(open(sys.argv[1]))
is_timely = report["delta_breaches"] <= 0.001 * report["control_messages"]
has_committed = report["committed_per_second"] >= 0.95 * report["offered_per_second"]
if not is_timely or not has_committed or report["violations"]:
    sys.exit(f"failed: is_timely={is_timely}, has_committed={has_committed}, violations={report['violations']}")
PYTHON
  done
done
exit "$exit_status"
