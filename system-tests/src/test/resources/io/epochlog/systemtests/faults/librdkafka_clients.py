"""Runs an idempotent librdkafka producer and a group consumer until SIGTERM, then drains both.

Arguments: bootstrap servers, topic, partition count, group protocol, and optionally a properties file that replaces the timeouts.
Prints one line per event: `acknowledged` or `delivered`, partition, offset, sequence, latency in ms.
"""

import signal
import sys
import time

from confluent_kafka import Consumer, KafkaException, Producer, libversion

SEND_INTERVAL_SECONDS = 0.005
DRAIN_TIMEOUT_SECONDS = 60

bootstrap_servers, topic, partition_count, group_protocol, *settings_files = sys.argv[1:]
settings = {
    "socket.timeout.ms": 2000,
    "socket.connection.setup.timeout.ms": 2000,
}
for settings_file in settings_files:
    with open(settings_file) as lines:
        settings = dict(line.strip().split("=") for line in lines if line.strip() and not line.startswith("#"))
settings["bootstrap.servers"] = bootstrap_servers
producer = Producer(settings | {"enable.idempotence": True})
consumer = Consumer(
    settings | {"group.id": "librdkafka", "group.protocol": group_protocol, "auto.offset.reset": "earliest"}
)
send_times = []
delivered_sequences = set()
received_signals = []


def print_event(kind, message):
    if message.error():
        raise KafkaException(message.error())
    sequence = int(message.value())
    latency_ms = int((time.monotonic() - send_times[sequence]) * 1000)
    # The offset is unknown after DUPLICATE_SEQUENCE_NUMBER.
    offset = -1 if message.offset() is None else message.offset()
    print(kind, message.partition(), offset, sequence, latency_ms, flush=True)


def poll_clients():
    producer.poll(0)
    for message in consumer.consume(1000, SEND_INTERVAL_SECONDS):
        print_event("delivered", message)
        delivered_sequences.add(int(message.value()))


def send_record():
    sequence = len(send_times)
    send_times.append(time.monotonic())
    producer.produce(
        topic,
        str(sequence),
        partition=sequence % int(partition_count),
        on_delivery=lambda _, message: print_event("acknowledged", message),
    )


signal.signal(signal.SIGTERM, lambda number, _: received_signals.append(number))
print("version", libversion()[0], flush=True)
consumer.subscribe([topic])
while not consumer.assignment() and not received_signals:
    poll_clients()
while not received_signals:
    send_record()
    poll_clients()
deadline = time.monotonic() + DRAIN_TIMEOUT_SECONDS
while (len(producer) > 0 or len(delivered_sequences) < len(send_times)) and time.monotonic() < deadline:
    poll_clients()
consumer.close()
print("sent", len(send_times))
