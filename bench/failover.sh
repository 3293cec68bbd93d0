#!/bin/bash
# Usage: bench/failover.sh GITFLEET BENCH FAULT SERVER_CPUS [session flags]
#
# Runs `bench session` on five nodes, and gives n4 a fault after 10 measured seconds. The report
# separates that node's repositories. The script needs root for its namespaces and its loop device.
#
# With kill, pause, cut-off, hung-disk and no-workers, no request goes through n4. With link, one-way
# (both between n4 and n3) and hung-workers, requests go through every node.
set -euo pipefail
if [ -z "${FAILOVER_HAS_NAMESPACE:-}" ]; then
  FAILOVER_HAS_NAMESPACE=1 exec unshare --net --mount "$0" "$@"
fi
gitfleet=$1 bench=$2 fault=$3 server_cpus=$4
shift 4
readonly setup_seconds=12 warmup_seconds=3 fault_second=10

directory=$(mktemp -d)
node_pids=()
remove_cluster() {
  fsfreeze --unfreeze "$directory/n4" 2>/dev/null || true
  [ -z "${stopper_pid:-}" ] || kill "$stopper_pid"
  kill -CONT -- "${node_pids[@]/#/-}" 2>/dev/null || true
  kill "${node_pids[@]}" 2>/dev/null || true
  wait
  umount --lazy "$directory/n4" 2>/dev/null || true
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

# start_remote_node INDEX starts a node at 10.0.INDEX.2, in a network namespace of its own.
start_remote_node() {
  start_node "$1" "10.0.$1.2" unshare --net
  local pid=${node_pids[$1]}
  until grep -qs 'node started' "$directory/n$1.log"; do kill -0 "$pid" && sleep 0.1 || exit 1; done
  exec {descriptor}<"/proc/$pid/ns/net" # This keeps the namespace and its link after a kill.
  ip link add "outer$1" type veth peer name inner netns "$pid"
  ip address add "10.0.$1.1/24" dev "outer$1"
  ip link set "outer$1" up
  nsenter --target "$pid" --net sh -c \
    "ip address add 10.0.$1.2/24 dev inner; ip link set inner up; ip link set lo up; ip route add default via 10.0.$1.1"
}

start_cluster() {
  ip link set lo up
  ip address add 10.0.0.1/32 dev lo
  echo 1 >/proc/sys/net/ipv4/ip_forward
  mkdir "$directory/n4"
  if [ "$fault" = hung-disk ]; then
    mkfs.ext4 -q "$directory/n4.image" 8g >/dev/null
    mount -o loop,noinit_itable "$directory/n4.image" "$directory/n4"
  fi
  for index in 0 1 2; do start_node $index 10.0.0.1; done
  for index in 3 4; do start_remote_node $index; done
  "$gitfleet" init --nodes 10.0.0.1:8410,10.0.0.1:8411,10.0.0.1:8412,10.0.3.2:8413,10.0.4.2:8414 >/dev/null
}

drop_packets() { ip rule add from "$1" to "$2" blackhole; }

# stop_workers skips a child between vfork and exec, which would block its parent.
stop_workers() {
  for pid in $(cat /proc/"${node_pids[4]}"/task/*/children); do
    grep -qsxz worker "/proc/$pid/cmdline" && kill -STOP "$pid" 2>/dev/null || true
  done
}

inject_fault() {
  case $fault in
    kill) kill -KILL -- "-${node_pids[4]}" ;;
    pause) kill -STOP -- "-${node_pids[4]}" ;;
    cut-off) nsenter --target "${node_pids[4]}" --net ip address flush dev inner ;;
    link) drop_packets 10.0.4.2 10.0.3.2 && drop_packets 10.0.3.2 10.0.4.2 ;;
    one-way) drop_packets 10.0.4.2 10.0.3.2 ;;
    hung-disk) fsfreeze --freeze "$directory/n4" ;;
    hung-workers) stop_workers ;;
    no-workers) while sleep 0.02; do stop_workers; done & stopper_pid=$! ;;
    *) echo "fault is '$fault': expected one that the header of $0 names" >&2 && exit 2 ;;
  esac
}

is_fully_replicated() {
  curl -s -H "Authorization: Bearer $GITFLEET_TOKEN" http://127.0.0.1:8400/v1/cluster | grep '"under_replicated_shards":0' >/dev/null
}

export GITFLEET_SECRET_FILE=$directory/secret GITFLEET_TOKEN
head -c 32 /dev/urandom | base64 >"$GITFLEET_SECRET_FILE"
GITFLEET_TOKEN=$("$gitfleet" admin-token)
start_cluster
urls=http://10.0.0.1:8400,http://10.0.0.1:8401,http://10.0.0.1:8402,http://10.0.3.2:8403
case $fault in link | one-way | hung-workers) urls+=,http://10.0.4.2:8404 ;; esac
"$bench" session --urls "$urls" --separate-owner n4 --timeline --batch-setup \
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
