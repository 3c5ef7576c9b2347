#!/usr/bin/env bash
# Launches three members with a released `vatrena`, upgrades them as CHANGELOG.md says, and checks that the network,
# its receipts, its client files and the commands of the old manual still work.
# Usage: scripts/upgrade-check.sh OLD_BINARY NEW_BINARY [BASE_PORT]
set -euo pipefail
old=$(realpath "$1") new=$(realpath "$2") base_port=${3:-7400}
members=(bank-a bank-b bank-c) node_pids=()
directory=$(mktemp --directory)
cd "$directory"
export VATRENA_CONFIG=bank-a/client.toml

start_nodes() {
  for member in "${members[@]}"; do
    "$1" node --dir "$member" 2>>"$member/node.log" &
    node_pids+=($!)
  done
}

stop_nodes() {
  ((${#node_pids[@]} == 0)) || { kill "${node_pids[@]}" && wait "${node_pids[@]}"; }
  node_pids=()
}

# Runs a command, which must succeed and print $1.
assert_output() {
  local output
  if ! output=$("${@:2}" 2>&1) || [[ $output != *"$1"* ]]; then
    echo "expected \"$1\" from: ${*:2}"$'\n'"$output" >&2
    tail --lines=3 bank-*/node.log >&2
    return 1
  fi
}

activate_protocol() {
  for _ in {1..100}; do
    [[ $("$new" change list) != *'3 of 3 validators are ready'* ]] || break
    sleep 0.2
  done
  assert_output 'activate protocol version 2' "$new" change propose --protocol-version 2 --output change.toml
  for member in bank-b bank-c; do
    assert_output approves "$new" change approve change.toml --config "$member/client.toml" --output "$member.approval"
  done
  assert_output 'the change is in force' "$new" change submit change.toml bank-b.approval bank-c.approval
}

trap 'stop_nodes || true; rm -r "$directory"' EXIT
for index in 0 1 2; do
  "$old" member init --dir "${members[index]}" --name "${members[index]}" --host 127.0.0.1 --base-port $((base_port + 4 * index)) \
    $( ((index > 0)) || echo --issue EUR:2) >/dev/null
done
chain_id=$("$old" genesis assemble --name clearing --delta-ms 200 bank-*/descriptor.toml | awk 'END { print $NF }')
for member in "${members[@]}"; do
  "$old" member join --dir "$member" --genesis genesis.toml --chain-id "$chain_id" >/dev/null
done
start_nodes "$old"
first_payment=(pay --from alice --to bob --amount 12.50 --sequence 1)
printf 'payer,payee,amount\nalice,bob,20.00\n' >payments.csv
assert_output settled "$old" account open alice
assert_output settled "$old" account open bob
assert_output settled "$old" issue alice --amount 1000
assert_output settled "$old" "${first_payment[@]}" --receipt old.receipt
assert_output settled "$old" pay-file payments.csv --batch-id first
stop_nodes

# Only 0.1.0 lacks this key.
if ! grep --quiet anonymous_access bank-a/node.toml; then
  sed -i -e 's/^bulk_mbit_s.*/bulk_mbit_s = 1000/' -e '1i anonymous_access = true' bank-*/node.toml
fi
start_nodes "$new"
assert_output "$chain_id" "$new" genesis show genesis.toml
assert_output settled "$new" verify --genesis genesis.toml old.receipt
assert_output 'first attempt' "$new" "${first_payment[@]}"
# A payment with an id is refused until the activation, and the refusal names that step.
id_payment=(pay --from alice --to bob --amount 5 --reference after-upgrade)
refusal=$("$new" "${id_payment[@]}" 2>&1) && refusal='exit code 0'
assert_output '--protocol-version 2' echo "$refusal"
# Another member activates, so that the client of bank-a must learn of it by itself.
VATRENA_CONFIG=bank-b/client.toml activate_protocol
assert_output settled "$new" "${id_payment[@]}"
# The rerun is reported as paid, or is withheld. The balance below shows that it pays nothing.
"$new" pay-file payments.csv --batch-id first >/dev/null 2>&1 || true
assert_output settled "$new" account rotate-key alice
assert_output settled "$new" redeem alice --amount 100
assert_output 'bob: 37.50 EUR' "$new" balance bob
assert_output 'payment,alice,12.50' "$new" statement bob
assert_output 'issues 1000.00 EUR to alice' "$new" log --transactions
assert_output settled "$new" lookup --payer alice --sequence 1
stop_nodes
for member in "${members[@]}"; do
  assert_output settled "$new" audit --genesis genesis.toml "$member"
done
echo "the upgrade from $old passed"
