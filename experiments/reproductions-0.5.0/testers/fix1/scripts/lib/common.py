"""Loads the earlier harness, and moves coordinators."""
import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, os.environ['REPRODUCTIONS'] + '/transactions/lib')
from harness import *
from shell_client import ShellClient

OWN_LIBRARY_DIRECTORY = Path(__file__).resolve().parent


def create_shell(cluster, name, command):
    shell = ShellClient.__new__(ShellClient)
    shell.library = name
    shell.process = cluster.start_logged_process(f'shell-{name}-{len(cluster.children)}', command,
                                                 stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    return shell


def get_coordinator_leaders(cluster):
    return {index: partition.leader for index, partition in cluster.describe_partitions('__consumer_offsets').items()}


def drain_broker(cluster, broker, cancel=False):
    """With cancel, waits until the broker's coordinators have returned."""
    leaders = get_coordinator_leaders(cluster)
    cluster.run_command('broker', 'drain', broker)
    wait_until(lambda: broker not in get_coordinator_leaders(cluster).values(), 'the drain', 60, 0.3)
    if cancel:
        cluster.run_command('broker', 'drain', broker, '--cancel')
        wait_until(lambda: list(get_coordinator_leaders(cluster).values()).count(broker) >= list(leaders.values()).count(broker), 'the return of leaderships', 60, 0.3)
    time.sleep(1)


def create_group_shell(cluster, library, settings=None):
    import json
    if library == 'kafkajs':
        command = ['node', OWN_LIBRARY_DIRECTORY / 'kafkajs_shell.js', cluster.bootstrap_servers]
    else:
        command = [os.environ['EPOCHLOG_TEST_AIOKAFKA_PYTHON'] if library == 'aiokafka' else sys.executable,
                   OWN_LIBRARY_DIRECTORY / 'group_shell.py', cluster.bootstrap_servers, library]
    return create_shell(cluster, library, [*command, json.dumps(settings or {})])


def time_call(shell, line, timeout_s=30):
    start_s = time.monotonic()
    return f'{shell.try_call(line, timeout_s)[:240]} ({time.monotonic() - start_s:.1f} s)'


def get_committed_offset(cluster, group_id):
    from confluent_kafka import ConsumerGroupTopicPartitions
    result = cluster.admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions(group_id)])[group_id].result(20)
    return next((partition.offset for partition in result.topic_partitions if partition.partition == 0), None)
