"""Removes acknowledged records by a forced election."""
from support import *


def wait_for_isr(cluster, topic, broker_ids):
    wait_until(lambda: (partitions := cluster.describe_partitions(topic)) and sorted(partitions[0].isrs) == broker_ids, f'isr={broker_ids}', 60, 0.2)


def force_elections(cluster, topics):
    """Requires that brokers 0, 1 and 2 are stopped. Elects broker 2, and starts the others."""
    cluster.start_nodes(2)
    for topic in topics:
        wait_until(lambda: cluster.run_command('partition', 'force-election', topic, '--accept-data-loss', check=False).returncode == 0, 'a forced election', 60, 1)
    cluster.start_nodes(0, 1)
    for topic in topics:
        cluster.wait_for_full_isr(topic)


def move_coordinator(cluster):
    """Moves the only partition of __consumer_offsets to brokers 3, 4 and 2."""
    import json, subprocess
    plan_path = cluster.directory / 'plan.json'
    plan_path.write_text(json.dumps({'version': 1, 'partitions': [{'topic': '__consumer_offsets', 'partition': 0, 'replicas': [3, 4, 2]}]}))
    subprocess.run([cluster.java, '-cp', f"{os.environ['KAFKA_LIBS']}/*", 'org.apache.kafka.tools.reassign.ReassignPartitionsCommand', '--bootstrap-server',
                    cluster.bootstrap_servers, '--reassignment-json-file', plan_path, '--execute'], check=True, capture_output=True)
    cluster.run_command('reassignment', 'status', '--wait')
