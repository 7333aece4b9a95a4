"""Helpers for forced elections on three brokers and one partition."""
from common import *


def create_producer(cluster, **settings):
    from confluent_kafka import Producer
    return Producer({'bootstrap.servers': cluster.get_bootstrap_servers(), 'enable.idempotence': True, 'linger.ms': 200, 'log_level': 0, **settings})


def send_batch(producer, topic, records):
    """Sends the (key, value) pairs to partition 0, and requires their acknowledgement."""
    errors = []
    producer.list_topics(topic, timeout=20)
    for key, value in records:
        producer.produce(topic, value, key, 0, on_delivery=lambda error, _: errors.append(error))
    time.sleep(0.5)
    producer.flush(30)
    require_condition(errors == [None] * len(records), f'topic={topic} errors={errors}')


def remove_records(cluster, topic, write_records):
    """Calls write_records while broker 2 is down, forces the election of that broker, and restarts the others."""
    stale, others = cluster.brokers[2], cluster.brokers[:2]
    cluster.stop_nodes([stale])
    wait_until(lambda: [sorted(partition.isr) for partition in cluster.fetch_partitions(topic)] == [[0, 1]], 'the ISR to shrink')
    write_records()
    cluster.stop_nodes(others, signal.SIGKILL)
    stale.start_process()
    wait_until(stale.is_live, 'broker 2 to start')
    run_until_success(cluster, 'partition', 'force-election', topic, '--accept-data-loss')
    for broker in others:
        broker.start_process()
    cluster.wait_until_healthy()


def read_state(cluster, topic):
    """Returns the latest committed value of each key that is not deleted."""
    return {key: value for key, value in {record['key']: record['value'] for record in cluster.consume_records(topic)}.items() if value is not None}
