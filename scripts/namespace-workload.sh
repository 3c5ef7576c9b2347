# Runs a workload with one host in each namespace of namespaces.sh: `validator_count` hosts with a
# validator, and then one with the load. Sourced after that file. Needs python3.

bench=$(realpath "${VATRENA_BENCH:-target/release/vatrena-bench}")

# Prints one line of figures. Returns 3 if a promise was violated.
run_workload() { # workload file, options of `vatrena-bench generate`
  local index report=${REPORT:-$directory/report.json} exit_status=0 process_ids=()
  for ((index = 0; index <= validator_count; index++)); do
    echo "$(get_address "$index") $( ((index < validator_count)) && echo validators || echo load)"
  done >"$directory/hosts.txt"
  for ((index = 0; index <= validator_count; index++)); do
    "$bench" generate "$1" --hosts "$directory/hosts.txt" --dir "$directory/$index" \
      --name "$(get_address "$index")" --validators "$validator_count" "${@:2}" >"$directory/$index.log" 2>&1 &
    process_ids+=($!)
  done
  wait_for_processes "${process_ids[@]}"
  local start_time=$(($(date +%s) + 6))
  process_ids=()
  for ((index = 0; index <= validator_count; index++)); do
    ip netns exec "$prefix-$index" "$bench" host --dir "$directory/$index" --name "$(get_address "$index")" \
      --start-at "$start_time" --result "$directory/$index.json.gz" >"$directory/$index.log" 2>&1 &
    process_ids+=($!)
  done
  wait_for_processes "${process_ids[@]}"
  [[ -z ${LOG_DIRECTORY:-} ]] || cp "$directory"/*/validator-*.log "$LOG_DIRECTORY"
  "$bench" merge "$directory"/*.json.gz --report "$report" >"$directory/merge.log" 2>&1 || exit_status=$?
  ((exit_status == 0)) || cat "$directory/merge.log" >&2
  print_figures "$report"
  return "$exit_status"
}

print_figures() { # report file
  python3 - "$1" <<'PYTHON'
import json, sys

report = json.load(open(sys.argv[1]))
commit_ms = report["steady_commit_ms"]
catch_up_s = max(validator.get("catch_up_s") or 0 for validator in report["validators"])
print(
    f"{report['delta_breaches']} of {report['control_messages']} control messages over Δ,"
    f" max {report['control_delay_max_ms']} ms; {report['committed_per_second']:.0f} of"
    f" {report['offered_per_second']:.0f} payments/s; commit p50 {commit_ms['p50']} ms, p99 {commit_ms['p99']} ms;"
    f" {report['unresolved']} unresolved; {report['view_changes']} view changes; catch-up {catch_up_s} s;"
    f" {len(report['violations'])} violations"
)
PYTHON
}
