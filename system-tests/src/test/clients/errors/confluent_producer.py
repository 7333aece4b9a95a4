"""confluent-kafka. ProducerErrorTest describes the interface."""

import sys

from confluent_kafka import Producer

bootstrap_servers, topic, profile = sys.argv[1:]
settings = {"bootstrap.servers": bootstrap_servers, "enable.idempotence": True}
if profile == "expiring":
    settings["delivery.timeout.ms"] = 1500
producer = Producer(settings)


def print_result(error, message):
    if error:
        print("failed", message.key().decode(), error.name(), flush=True)
    else:
        offset = -1 if message.offset() is None else message.offset()
        print("acknowledged", message.key().decode(), message.partition(), offset, flush=True)


for line in sys.stdin:
    key, value = line.strip().split(":")
    producer.produce(topic, key=key, value=value, on_delivery=print_result)
    producer.poll(0)
producer.flush()
