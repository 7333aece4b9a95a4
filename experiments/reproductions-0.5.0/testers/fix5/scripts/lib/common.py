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


def time_call(shell, line, timeout_s=30):
    start_s = time.monotonic()
    return f'{shell.try_call(line, timeout_s)[:240]} ({time.monotonic() - start_s:.1f} s)'
