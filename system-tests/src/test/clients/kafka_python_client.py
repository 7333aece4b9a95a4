"""kafka-python with the settings of docs/using/clients.md. ClientProgram describes the interface."""

import sys

from kafka import KafkaConsumer, KafkaProducer

mode, bootstrap_servers, topic = sys.argv[1:]


def produce_lines():
    producer = KafkaProducer(
        bootstrap_servers=bootstrap_servers.split(","),
        enable_idempotence=True,
        acks="all",
        max_in_flight_requests_per_connection=1,
        request_timeout_ms=2000,
    )
    results = []
    for line in sys.stdin:
        key, value = line.strip().split(":")
        results.append((producer.send(topic, key=key.encode(), value=value.encode()), key, value))
    producer.flush()
    for future, key, value in results:
        metadata = future.get()
        print(metadata.partition, metadata.offset, key, value)
    producer.close()


def consume_topic():
    consumer = KafkaConsumer(
        topic,
        bootstrap_servers=bootstrap_servers.split(","),
        group_id=topic,
        auto_offset_reset="none",
        auto_commit_interval_ms=200,
    )
    for record in consumer:
        print(record.partition, record.offset, record.key.decode(), record.value.decode(), flush=True)


if mode == "produce":
    produce_lines()
else:
    consume_topic()
