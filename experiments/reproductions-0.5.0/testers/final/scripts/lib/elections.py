"""Helpers for scenarios with forced elections. Importing it restarts the script under $EPOCHLOG_TEST_PYTHON, which has confluent-kafka."""
import os, pathlib, sys
if sys.executable != os.environ["EPOCHLOG_TEST_PYTHON"] and not os.environ.get("EPOCHLOG_TEST_IN_NAMESPACE"):
    os.execv(os.environ["EPOCHLOG_TEST_PYTHON"], [os.environ["EPOCHLOG_TEST_PYTHON"], "-B", *sys.argv])
sys.path.insert(0, str(pathlib.Path(os.environ["REPRODUCTIONS"]) / "core/lib"))
import json
from cluster import *
from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient


def get_client_settings(cluster, **settings):
    return {"bootstrap.servers": cluster.bootstrap_servers, "socket.timeout.ms": 1200, "socket.connection.setup.timeout.ms": 1000, "reconnect.backoff.max.ms": 1000,
            "log_level": 0, **{key.replace("_", "."): value for key, value in settings.items()}}


def send_records(producer, topic, records):
    """Sends each (key, value) to partition 0 as its own batch, and requires its acknowledgement."""
    for key, value in records:
        errors = []
        producer.produce(topic, value, key, 0, on_delivery=lambda error, _: errors.append(error))
        producer.flush(30)
        assert errors == [None], f"topic={topic} key={key} errors={errors}"


def read_records(cluster, topic, partition=0, isolation_level="read_committed"):
    """Returns (offset, key, value) for all records of the partition."""
    consumer = Consumer(get_client_settings(cluster, group_id="reader", enable_auto_commit=False, enable_partition_eof=True, isolation_level=isolation_level, fetch_wait_max_ms=100))
    consumer.assign([TopicPartition(topic, partition, -2)])
    records, deadline = [], time.monotonic() + 30
    while not ((message := consumer.poll(0.5)) is not None and message.error() and message.error().code() == KafkaError._PARTITION_EOF):
        assert time.monotonic() < deadline, f"no end of topic={topic} partition={partition} after records={records[-3:]}"
        if message is not None and not message.error():
            records.append((message.offset(), message.key() and message.key().decode(), message.value() and message.value().decode()))
    consumer.close()
    return records


def run_logged_command(cluster, *arguments):
    status, output = cluster.run_command(*arguments)
    log_event(f"epochlog {' '.join(map(str, arguments))}: status={status}\n{output.rstrip()}")
    return status, output


def wait_for_isr(cluster, topic, broker_ids):
    assert wait_until(lambda: all(sorted(p.isr) == broker_ids and p.leader in broker_ids for p in cluster.brokers[broker_ids[0]].read_partitions(topic) or [None] if p), 40), f"ISR of topic={topic} is not {broker_ids}"


def force_election(cluster, topic):
    assert wait_until(lambda: run_logged_command(cluster, "partition", "force-election", topic, "--accept-data-loss")[0] == 0, 30, 1), "no forced election"
