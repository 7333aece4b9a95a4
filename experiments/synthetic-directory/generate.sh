#!/usr/bin/env bash
# Creates a stopped local cluster whose three brokers each hold DAYS of synthetic data. See README.md.
set -euo pipefail
if (($# < 3)); then
  echo "usage: $0 CLUSTER_DIRECTORY DAYS BATCH_BYTES [OPTION of 'cluster start']..." >&2
  exit 2
fi
cluster_directory=$(realpath -m "$1")
if [[ -e $cluster_directory ]]; then
  echo "CLUSTER_DIRECTORY=$cluster_directory already exists" >&2
  exit 2
fi
cd "$(dirname "$0")/../.."

query_cluster() {
  python3 -c "import json, sys; cluster = json.load(sys.stdin); print($1)" <"$cluster_directory/cluster.json"
}

./mvnw -B -q -Dquick -pl storage -am test-compile
# The scrub reports sparse segments as damaged, so it runs at its slowest.
bin/epochlog cluster start --detach --data-directory "$cluster_directory" \
  --set storage.scrub.interval.ms=31536000000 "${@:4}"
bootstrap_servers=$(query_cluster 'cluster["bootstrap_servers"]')
mapfile -t data_directories < <(query_cluster \
  '*(node["data_directory"] for node in cluster["nodes"] if node["role"] == "broker"), sep="\n"')
# The topics of the main job.
printf 'history-%s\n' {0..11} |
  xargs -P4 -n1 bin/epochlog topic create --partitions 111 --bootstrap-server "$bootstrap_servers" \
    --config "retention.ms=$(($2 * 86400000))"
# Succeeds once every partition has a leader with a committed epoch.
printf 'history-%s\n' {0..11} |
  xargs -P4 -n1 bin/epochlog consume --until-end --timeout 60s --bootstrap-server "$bootstrap_servers"
bin/epochlog cluster stop --data-directory "$cluster_directory"

"$(bin/find-jdk)/bin/java" --enable-native-access=ALL-UNNAMED -cp "$(bin/build-jars)/*:storage/target/test-classes" \
  experiments/synthetic-directory/GenerateDirectories.java "$2" "$3" "${data_directories[@]}"
