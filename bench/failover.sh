#!/bin/bash
# Usage: bench/failover.sh GITFLEET BENCH kill|pause|cut-off SERVER_CPUS [session flags]
#
# Runs `bench session` through four of five nodes, and fails the fifth after 10 measured seconds.
# The report separates that node's repositories. The script needs root for its network namespaces.
set -euo pipefail
if [ -z "${FAILOVER_HAS_NAMESPACE:-}" ]; then
  FAILOVER_HAS_NAMESPACE=1 exec unshare --net "$0" "$@"
fi
gitfleet=$1 bench=$2 fault=$3 server_cpus=$4
shift 4
readonly setup_seconds=12 warmup_seconds=3 fault_second=10

directory=$(mktemp -d)
node_pids=()
remove_cluster() {
  kill -CONT -- "${node_pids[@]/#/-}" 2>/dev/null || true
  kill "${node_pids[@]}" 2>/dev/null || true
  wait
  rm -rf "$directory"
}
trap remove_cluster EXIT

# start_node INDEX HOST [WRAPPER...] starts a node in a process group of its own.
start_node() {
  setsid "${@:3}" taskset -c "$server_cpus" "$gitfleet" node --name "n$1" --data-dir "$directory/n$1" --cpus 2 \
    --listen ":840$1" --peer-listen ":841$1" --advertise "$2:841$1" --seeds 10.0.0.1:8410,10.0.0.1:8411 \
    --shutdown-delay 0s >"$directory/n$1.log" 2>&1 &
  node_pids+=($!)
}

start_cluster() {
  ip link set lo up
  for index in 0 1 2 3; do start_node $index 10.0.0.1; done
  start_node 4 10.0.0.2 unshare --net
  until grep -qs 'node started' "$directory/n4.log"; do kill -0 "${node_pids[4]}" && sleep 0.1 || exit 1; done
  exec 3<"/proc/${node_pids[4]}/ns/net" # This keeps the namespace and its link after a kill.
  ip link add outer type veth peer name inner netns "${node_pids[4]}"
  ip address add 10.0.0.1/24 dev outer
  ip link set outer up
  nsenter --target "${node_pids[4]}" --net sh -c 'ip address add 10.0.0.2/24 dev inner; ip link set inner up; ip link set lo up'
  "$gitfleet" init --nodes 10.0.0.1:8410,10.0.0.1:8411,10.0.0.1:8412,10.0.0.1:8413,10.0.0.2:8414 >/dev/null
}

inject_fault() {
  case $fault in
    kill) kill -KILL -- "-${node_pids[4]}" ;;
    pause) kill -STOP -- "-${node_pids[4]}" ;;
    cut-off) nsenter --target "${node_pids[4]}" --net ip address flush dev inner ;;
    *) echo "fault is '$fault': expected kill, pause or cut-off" >&2 && exit 2 ;;
  esac
}

is_fully_replicated() {
  curl -s -H "Authorization: Bearer $GITFLEET_TOKEN" http://127.0.0.1:8400/v1/cluster | grep '"under_replicated_shards":0' >/dev/null
}

export GITFLEET_SECRET_FILE=$directory/secret GITFLEET_TOKEN
head -c 32 /dev/urandom | base64 >"$GITFLEET_SECRET_FILE"
GITFLEET_TOKEN=$("$gitfleet" admin-token)
start_cluster
"$bench" session --urls "$(echo http://127.0.0.1:840{0..3} | tr ' ' ,)" --separate-owner n4 --timeline --batch-setup \
  --start-at $((EPOCHSECONDS + setup_seconds)) --warmup ${warmup_seconds}s --duration 50s --clients 1000 "$@" &
bench_pid=$!
sleep $((setup_seconds + warmup_seconds + fault_second))
inject_fault
SECONDS=0
sleep 5
until is_fully_replicated; do sleep 0.5; done
recovery_seconds=$SECONDS
wait $bench_pid
echo "three replicas of every shard $recovery_seconds s after the fault"
