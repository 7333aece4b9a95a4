"""Loads the earlier harness, and runs the Go clients. GO_CLIENTS names the program that is built from lib/goclients."""
import collections
import os
import re
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, os.environ['REPRODUCTIONS'] + '/transactions/lib')
from harness import *

OWN_LIBRARY_DIRECTORY = Path(__file__).resolve().parent
IS_KAFKA = '--kafka' in sys.argv


def get_option(name, default):
    return next((type(default)(argument.split('=', 1)[1]) for argument in sys.argv if argument.startswith(f'--{name}=')), default)


def start_go_client(cluster, mode, name, duration_s, *options):
    return cluster.start_logged_process(name, [os.environ['GO_CLIENTS'], cluster.bootstrap_servers, mode, name, time.time() + duration_s, *options])


def read_events(cluster, name, *event_types):
    """Returns [time_ms, event_type, field, ...] for each line of those types."""
    return [fields for fields in map(str.split, cluster.read_log(name).splitlines()) if len(fields) > 1 and fields[1] in event_types]


def count_errors(cluster, name):
    return dict(collections.Counter(re.sub(r'\d+', 'N', ' '.join(row[3 if row[1] == 'FAILED' else 2:]))[:170]
                                    for row in read_events(cluster, name, 'ERROR', 'FAILED', 'FATAL')).most_common(6))


def send_records(cluster, topic, keys, partition=0):
    from confluent_kafka import Producer
    producer, errors = Producer({**cluster.client_settings, 'enable.idempotence': True}), []
    for key in keys:
        producer.produce(topic, b'value', str(key), partition, on_delivery=lambda error, _: error and errors.append(error))
    assert producer.flush(30) == 0 and not errors, errors


def get_committed_offsets(cluster, group_id):
    from confluent_kafka import ConsumerGroupTopicPartitions
    result = cluster.admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions(group_id)])[group_id].result(20)
    return {(partition.topic, partition.partition): (partition.offset, partition.leader_epoch) for partition in result.topic_partitions}


def start_kafka_cluster(cluster, settings=None):
    """Starts three brokers and one controller of Apache Kafka, which stop_nodes and start_nodes then address."""
    from confluent_kafka.admin import AdminClient
    cluster.brokers, cluster.bootstrap_servers = [0, 1, 2], ','.join(f'127.0.0.1:{KAFKA_PORT + broker}' for broker in range(3))
    cluster.client_settings = {'bootstrap.servers': cluster.bootstrap_servers, 'log_level': 0}
    java = [cluster.java, '-Xmx600m', '-XX:+UseSerialGC', '-XX:TieredStopAtLevel=1', '-cp', os.environ['KAFKA_LIBS'] + '/*']
    formatters = []
    for node in (1000, 0, 1, 2):
        config = {'node.id': node, 'process.roles': 'controller' if node == 1000 else 'broker', 'log.dirs': cluster.directory / f'data-{node}',
                  'listeners': f'CONTROLLER://127.0.0.1:{PEER_PORT}' if node == 1000 else f'PLAINTEXT://127.0.0.1:{KAFKA_PORT + node}',
                  'controller.listener.names': 'CONTROLLER', 'controller.quorum.voters': f'1000@127.0.0.1:{PEER_PORT}', 'min.insync.replicas': 2,
                  'auto.create.topics.enable': 'false', 'group.initial.rebalance.delay.ms': 0, 'offsets.topic.num.partitions': 6,
                  'transaction.state.log.num.partitions': 6, 'broker.session.timeout.ms': 2000, 'broker.heartbeat.interval.ms': 300, **(settings or {})}
        (cluster.directory / f'{node}.properties').write_text(''.join(f'{k}={v}\n' for k, v in config.items()))
        formatters.append(cluster.start_logged_process(str(node), [*java, 'kafka.tools.StorageTool', 'format', '-t', 'q1Sh-9_ISia_zwGINzRvyQ', '-c', cluster.directory / f'{node}.properties']))
    for formatter in formatters:
        formatter.wait()

    def start_nodes(*nodes):
        for node in nodes:
            cluster.processes[node] = cluster.start_logged_process(str(node), [*java, 'kafka.Kafka', cluster.directory / f'{node}.properties'])
    cluster.start_nodes = start_nodes
    start_nodes(1000, 0, 1, 2)
    cluster.admin = AdminClient(cluster.client_settings)
    wait_until(lambda: len(cluster.admin.list_topics(timeout=90).brokers) == 3, 'three brokers of Kafka', 90, 0.5)


def start_cluster(cluster, settings=None):
    start_kafka_cluster(cluster) if IS_KAFKA else cluster.start_cluster(settings)
