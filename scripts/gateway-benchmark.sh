#!/usr/bin/env bash
# Usage: scripts/gateway-benchmark.sh [--token] [OPTIONS OF vatrena-bench gateway]
# Starts a devnet with gateways, confines the first two to 8 cores each, and runs `vatrena-bench gateway`.
# It needs 32 cores and release builds. With --token, the settlement keys are in SoftHSM.
set -euo pipefail
binary_directory=${BINARY_DIRECTORY:-$(dirname "$0")/../target/release}
directory=$(mktemp --directory)
devnet_pid=
trap 'kill $devnet_pid; wait; rm -r "$directory"' EXIT

if [ "${1:-}" = --token ]; then
  shift
  export SOFTHSM2_CONF=$directory/softhsm.conf
  mkdir -p "$directory/tokens" "$directory/keys"
  echo "directories.tokendir = $directory/tokens" > "$SOFTHSM2_CONF"
  softhsm2-util --init-token --free --label bank --pin 1234 --so-pin 1234 > /dev/null
  (
    umask 077
    echo 1234 > "$directory/keys/pin"
    printf 'module = "/usr/lib/softhsm/libsofthsm2.so"\nlabel = "bank"\npin_file = "pin"\n' > "$directory/keys/token.toml"
  )
fi

TOKIO_WORKER_THREADS=8 "$binary_directory/vatrena" devnet --validators 3 --dir "$directory" --gateways > "$directory/devnet.log" &
devnet_pid=$!
until grep --quiet ^ready "$directory/devnet.log"; do
  kill -0 $devnet_pid
  sleep 0.1
done
confine_process() { taskset --all-tasks --cpu-list --pid "$1" "$(cat "$directory/$2")" > /dev/null; }
confine_process 0-7 gateway-0/gateway.pid
confine_process 8-15 gateway-1/gateway.pid
for index in 0 1 2; do
  confine_process 16-31 "validator-$index/node.pid"
done
TOKIO_WORKER_THREADS=4 taskset --cpu-list 16-31 "$binary_directory/vatrena-bench" gateway --dir "$directory" "$@"
