# Network namespaces around a bridge, with a FIFO queue in front of each link. Sourced by the other
# scripts. Needs root and iproute2. Everything is removed when the script exits.

prefix=vatrena-$$
directory=$(mktemp -d)
namespaces=()

remove_resources() {
  jobs -p | xargs -r kill 2>/dev/null || true
  wait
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
  tc -n "$1" qdisc add dev "$2" root tbf rate "$3mbit" burst 64kb latency "${QUEUE_MS:-200}ms"
}

get_address() { # host index
  echo "192.0.2.$(($1 + 1))"
}

add_host() { # host index, uplink Mbit/s, downlink Mbit/s
  add_namespace "$prefix-$1"
  ip -n "$prefix-switch" link add "port$1" master switch type veth peer uplink netns "$prefix-$1"
  ip -n "$prefix-$1" link set lo up
  ip -n "$prefix-$1" address add "$(get_address "$1")/24" dev uplink
  limit_device "$prefix-$1" uplink "$2"
  limit_device "$prefix-switch" "port$1" "$3"
}

wait_for_processes() { # process ids
  for process_id in "$@"; do wait "$process_id" || { cat "$directory"/*.log >&2 && exit 1; }; done
}

wait_for_jobs() {
  wait_for_processes $(jobs -p)
}

add_namespace "$prefix-switch"
ip -n "$prefix-switch" link add switch up type bridge
