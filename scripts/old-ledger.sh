#!/usr/bin/env bash
# Measures execution and restart of one validator whose index has OLD_ID_COUNT payment ids; see docs/benchmark.md.
# Usage: scripts/old-ledger.sh DIRECTORY OLD_ID_COUNT [BASE_PORT]
# The old ids take 19 bytes each in OLD_ID_DIRECTORY (default DIRECTORY), and the log 2 GB in DIRECTORY. A later call reuses both.
# FILTER_MIB sets id_filter_mib, MERGE=true has the node merge the old ids meanwhile, and ROUND_COUNT defaults to 3.
# Needs `cargo build --release`, curl and jq.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/..")
binaries=${BINARY_DIRECTORY:-$repository/target/release}
directory=$(realpath --canonicalize-missing "$1") old_id_count=$2 base_port=${3:-7400}
old_id_directory=$(realpath --canonicalize-missing "${OLD_ID_DIRECTORY:-$directory}")/old
is_merged=${MERGE:-false} suffix=
[ "$is_merged" = false ] || suffix=-merged
node=$directory/run/validator-0
workload=("$repository/workloads/old-ledger.toml" --base-port "$base_port")

get_time_ms() { date +%s%3N; }
read_status() { curl --silent --noproxy '*' "http://127.0.0.1:$((base_port + 3))/status" | jq "$1"; }

start_node() {
  # Evicts the index from the page cache, unless it is on tmpfs.
  find -L "$node/data" -name '*.run' -exec dd if={} iflag=nocache count=0 status=none \;
  start_ms=$(get_time_ms)
  "$binaries/vatrena" node --dir "$node" 2>>"$directory/node.log" &
  node_pid=$!
}

kill_node() {
  peak_mib=$(awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$node_pid/status")
  kill -KILL "$node_pid"
  wait "$node_pid" 2>/dev/null || true
}

# Prints the CPU time in milliseconds of the node's threads whose name matches $1. Other jobs distort it less than wall time.
read_cpu_ms() {
  awk -v pattern="$1" -v tick_hz="$(getconf CLK_TCK)" '$2 ~ pattern { ticks += $14 + $15 } END { print int(ticks * 1000 / tick_hz) }' /proc/"$node_pid"/task/*/stat
}

wait_for_height() {
  local height
  until height=$(read_status .executed.height) && ((${height:-0} >= $1)); do
    kill -0 "$node_pid"
    sleep 0.02
  done
}

trap 'kill "${node_pid:-}" 2>/dev/null || true' EXIT
mkdir -p "$directory"
echo 'localhost both' >"$directory/hosts.txt"
"$binaries/vatrena-bench" generate "${workload[@]}" --with "old_id_count=$old_id_count" --with "merge_old_ids=$is_merged" --hosts "$directory/hosts.txt" --dir "$old_id_directory"
[ -e "$directory/report.json" ] ||
  "$binaries/vatrena-bench" run "${workload[@]}" --dir "$directory/run" --report "$directory/report.json" >/dev/null
payment_count=$(jq .committed "$directory/report.json") last_height=$(jq .checked.log_height "$directory/report.json")

sed --in-place "s/^id_filter_mib = .*/id_filter_mib = ${FILTER_MIB:-6144}/" "$node/node.toml"

for ((index = 0; index < 2 * ${ROUND_COUNT:-3}; index++)); do
  id_count=$((index % 2 * old_id_count))
  # Without results, every id is looked up, as for new payments.
  rm -rf "$node"/data/{snapshots,results,sequence-index}
  mkdir "$node/data/sequence-index"
  ((id_count == 0)) || ln -s "$old_id_directory/old-ids-$id_count$suffix"/*.run "$node/data/sequence-index/"
  start_node
  wait_for_height 1
  first_block_ms=$(get_time_ms)
  wait_for_height "$last_height"
  rate=$((payment_count * 1000 / ($(get_time_ms) - first_block_ms)))
  echo -n "$id_count old ids: $rate payments/s; ns of CPU per payment:"
  for thread in executor execution-read id-search index- state-hasher; do
    echo -n " $thread $(($(read_cpu_ms "$thread") * 1000000 / payment_count))"
  done
  kill_node
  echo -n "; $peak_mib MiB; index without old ids $(du -sm "$node/data/sequence-index" | cut -f1) MiB; "
  start_node
  wait_for_height "$last_height"
  restart_ms=$(($(get_time_ms) - start_ms)) executor_ms=$(read_cpu_ms executor)
  kill_node
  echo "restart after SIGKILL $restart_ms ms, with $executor_ms ms of CPU in the executor; load average $(cut -d' ' -f1 /proc/loadavg)"
done
