"""confluent-kafka with the settings of docs/using/clients.md. ClientProgram describes the interface."""

import sys

from confluent_kafka import Consumer, KafkaException, Producer

mode, bootstrap_servers, topic = sys.argv[1:]
COMMON_SETTINGS = {
    "bootstrap.servers": bootstrap_servers,
    "socket.timeout.ms": 2000,
    "socket.connection.setup.timeout.ms": 2000,
}


def print_record(error, message):
    if error:
        raise KafkaException(error)
    print(message.partition(), message.offset(), message.key().decode(), message.value().decode(), flush=True)


def produce_lines():
    producer = Producer({**COMMON_SETTINGS, "enable.idempotence": True, "partitioner": "murmur2_random"})
    for line in sys.stdin:
        key, value = line.strip().split(":")
        producer.produce(topic, key=key, value=value, on_delivery=print_record)
        producer.poll(0)
    producer.flush()


def consume_topic():
    consumer = Consumer(
        {**COMMON_SETTINGS, "group.id": topic, "auto.offset.reset": "error", "auto.commit.interval.ms": 200}
    )
    consumer.subscribe([topic])
    while True:
        message = consumer.poll(1)
        if message is not None:
            print_record(message.error(), message)


if mode == "produce":
    produce_lines()
else:
    consume_topic()
