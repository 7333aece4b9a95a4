#!/usr/bin/env bash
# Compacts one partition with KEY_COUNT keys on a local cluster with default settings, and checks every record.
# Usage: measure.sh DIRECTORY KEY_COUNT [BASE_PORT]. Needs kcat, curl, and 150 bytes of disk space per key.
set -euo pipefail
directory=$1 key_count=$2 base_port=${3:-9092}
epochlog=$(dirname "$0")/../../bin/epochlog
server=127.0.0.1:$base_port

run_kcat() { kcat -F /dev/null -b "$server" -t table "$@"; }

# Prints the metric of each broker. The metrics ports follow three Kafka ports and three peer ports.
read_metric() {
  for broker_id in 0 1 2; do
    curl -fsS "127.0.0.1:$((base_port + 6 + broker_id))/metrics" | awk -v name="$1" '$1 ~ name "$" { printf "%.0f\n", $2 }'
  done
}

print_usage() {
  echo "$1: seconds=$SECONDS" \
    "passes=$(read_metric storage_compaction_passes_total | paste -sd,)" \
    "cpu_seconds=$(read_metric process_cpu_seconds_total | paste -sd,)" \
    "resident_mib=$(read_metric process_resident_memory_bytes | awk '{ print int($1 / 2^20) }' | paste -sd,)"
}

trap '"$epochlog" cluster stop --data-directory "$directory"' EXIT
"$epochlog" cluster start --detach --controllers 1 --data-directory "$directory" --base-port "$base_port"
"$epochlog" topic create table --partitions 1 --bootstrap-server "$server"

# Every key gets the value 1. Of each ten, one then gets the value 2 and one a tombstone.
awk -v count="$key_count" 'BEGIN {
  for (key = 0; key < count; key++) print key ":1"
  for (key = 0; key < count; key += 10) print key ":2\n" key + 1 ":"
}' | run_kcat -P -K : -Z -X enable.idempotence=true
print_usage written

"$epochlog" topic alter table --yes --config cleanup.policy=compact --bootstrap-server "$server"
peak_bytes=0
until [[ $(read_metric storage_compaction_passes_total | sort -n | head -1) -gt 0 &&
  $(read_metric storage_compaction_pending_logs | sort -u) == 0 ]]; do
  peak_bytes=$( (echo "$peak_bytes" && read_metric process_resident_memory_bytes) | sort -n | tail -1)
  sleep 1
done
print_usage "compacted with peak_resident_mib=$((peak_bytes >> 20))"

run_kcat -C -e -q -Z -f '%k %s\n' -X queued.min.messages=1000000 | cmp - <(awk -v count="$key_count" 'BEGIN {
  for (key = 0; key < count; key++) if (key % 10 > 1) print key " 1"
  for (key = 0; key < count; key += 10) print key " 2\n" key + 1 " NULL"
}')
echo "A consumer gets exactly the latest record of each key."
"$epochlog" cluster verify --topic table --bootstrap-server "$server"
