"""Helpers for forced elections in partition 0 of a topic."""
from cluster import *


def run_until_success(cluster, *arguments, timeout_s=60):
    wait_until(lambda: cluster.run_command(*arguments, check=False, quiet=True).returncode == 0, f'{arguments} to succeed', timeout_s, 1)


def build_settings(cluster, **settings):
    return {'bootstrap.servers': cluster.get_bootstrap_servers(), 'log_level': 0, 'reconnect.backoff.max.ms': 500, **{key.replace('_', '.'): value for key, value in settings.items()}}


def create_assigned_topic(cluster, topic, replicas, settings=None):
    from confluent_kafka.admin import AdminClient, NewTopic
    admin = AdminClient(build_settings(cluster))
    admin.create_topics([NewTopic(topic, 1, replica_assignment=[replicas], config=settings or {})])[topic].result(30)


def send_values(producer, topic, values):
    """Sends each value as its own batch, and requires its acknowledgement."""
    producer.list_topics(topic, timeout=20)
    for value in values:
        errors = []
        producer.produce(topic, value, partition=0, on_delivery=lambda error, _: errors.append(error))
        producer.flush(30)
        require_condition(errors == [None], f'topic={topic} value={value[:20]} errors={errors}')


def write_values(cluster, topic, prefix, count, size=0):
    from confluent_kafka import Producer
    send_values(Producer(build_settings(cluster, enable_idempotence=True, linger_ms=0)), topic, [f'{prefix}-{index}'.ljust(size) for index in range(count)])


def read_values(cluster, topic, *arguments):
    return [record['value'].strip() for record in cluster.consume_records(topic, *arguments)]


def wait_for_isr(cluster, topic, broker_ids):
    wait_until(lambda: [sorted(partition.isr) for partition in cluster.fetch_partitions(topic)] == [sorted(broker_ids)], f'isr={broker_ids}')


def start_brokers(cluster, *broker_ids):
    for broker_id in broker_ids:
        cluster.brokers[broker_id].start_process()
    wait_until(lambda: all(cluster.brokers[broker_id].is_live() for broker_id in broker_ids), 'the brokers to start')


def wait_for_uploads(cluster, topic):
    wait_until(lambda: cluster.fetch_offset(topic, -5) + 1 >= cluster.fetch_offset(topic, LATEST), f'the uploads of {topic}', 90)


def call_bucket(cluster, method, path):
    return cluster.run_program(['curl', '-sS', '--noproxy', '*', '-X', method, '--aws-sigv4', 'aws:amz:us-east-1:s3', '-H', 'x-amz-content-sha256: UNSIGNED-PAYLOAD', '--user',
                                f'{BUCKET_ENVIRONMENT["AWS_ACCESS_KEY_ID"]}:{BUCKET_ENVIRONMENT["AWS_SECRET_ACCESS_KEY"]}', f'http://127.0.0.1:19300/records{path}'], quiet=True).stdout
