"""Imports the earlier operator tester's library from $REPRODUCTIONS, and adds shared helpers."""
import os
import signal
import sys
from pathlib import Path

if 'REPRODUCTIONS' not in os.environ:
    print('ERROR: REPRODUCTIONS is not set')
    sys.exit(2)
sys.path.insert(0, str(Path(os.environ['REPRODUCTIONS']) / 'operator/lib'))
from cluster import *

LATEST_TIERED, EARLIEST_LOCAL = -5, -4


def run_until_success(cluster, *arguments, timeout_s=60):
    wait_until(lambda: cluster.run_command(*arguments, check=False, quiet=True).returncode == 0, f'{arguments} to succeed', timeout_s, 1)


def upgrade_nodes(cluster):
    """Restarts one node at a time on the current release, controllers first."""
    cluster.home = cluster.current_home
    for node in cluster.list_nodes():
        cluster.stop_nodes([node])
        node.home = cluster.current_home
        node.start_process()
        wait_until(node.is_ready, f'node {node.node_id} to be ready', 90)
    cluster.wait_until_healthy()
    log_message('all nodes run the current release')


def list_offset(cluster, topic, timestamp, index=0):
    """Returns (error code, offset) of one ListOffsets request to the leader."""
    try:
        partition = cluster.find_leader(topic, index).call_api('ListOffsets', -1, 0, [(topic, [(index, -1, timestamp)])], timeout_s=10).partitions[0]
        return partition.error, partition.offset
    except OSError as error:
        return repr(error), -1
