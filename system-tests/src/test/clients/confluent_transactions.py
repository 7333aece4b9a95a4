"""Prints a transaction history (see TransactionEvent.java) until standard input closes.

Arguments: produce|read BOOTSTRAP_SERVERS TOPIC NAME
"""

import itertools
import os
import select
import sys
import traceback

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaException, Producer, TopicPartition

PARTITION_COUNT = 6
TIMEOUT_S = 90
role, bootstrap_servers, topic, name = sys.argv[1:]

# Never destroyed: librdkafka can hang in the destructor of a fenced producer while a broker is down.
fenced_producers = []


def is_running():
    return not select.select([sys.stdin], [], [], 0)[0]


def create_consumer(settings):
    return Consumer(
        {"bootstrap.servers": bootstrap_servers, "group.id": f"{name}-input", "enable.auto.commit": False, **settings}
    )


def start_producer():
    producer = Producer({"bootstrap.servers": bootstrap_servers, "transactional.id": name})
    producer.init_transactions(TIMEOUT_S)
    return producer


def send_records(producer, number, first_index, partition_count=PARTITION_COUNT):
    for index in range(partition_count):
        producer.produce(topic, f"{name} {number} {first_index + index}", partition=index)


def end_transaction(producer, number, committed):
    if committed:
        print("COMMIT_REQUESTED", name, number, flush=True)
        producer.commit_transaction(TIMEOUT_S)
        print("COMMITTED", name, number, flush=True)
    else:
        producer.flush(TIMEOUT_S)
        producer.abort_transaction(TIMEOUT_S)


def print_stable_offset(consumer, number):
    try:
        [partition] = consumer.committed([TopicPartition(topic, 0)], 5)
    except KafkaException as error:
        # librdkafka leaves the retry after a coordinator change to the application.
        print(error, file=sys.stderr)
        return
    if partition.error is None:
        print("STABLE_OFFSET", name, number, max(-1, partition.offset))


def produce_transactions():
    producer = start_producer()
    consumer = create_consumer({})
    for number in itertools.takewhile(lambda _: is_running(), itertools.count()):
        if number % 3 == 0:
            print_stable_offset(consumer, number)
        successor = None
        try:
            producer.begin_transaction()
            send_records(producer, number, 0)
            offsets = [TopicPartition(topic, 0, number)]
            producer.send_offsets_to_transaction(offsets, consumer.consumer_group_metadata(), TIMEOUT_S)
            if number % 20 == 19:
                producer.flush(TIMEOUT_S)
                successor = start_producer()
                print("FENCED", name, number)
            # librdkafka has crashed when several of its broker threads got a fatal error at once.
            send_records(producer, number, PARTITION_COUNT, PARTITION_COUNT if successor is None else 1)
            end_transaction(producer, number, number % 4 != 1)
        except (KafkaException, SystemError):
            if successor is None:
                raise
        if successor is not None:
            fenced_producers.append(producer)
            producer = successor


def read_topic():
    """Reads with the default isolation level, read_committed, up to the final high watermarks."""
    partitions = [TopicPartition(topic, index, OFFSET_BEGINNING) for index in range(PARTITION_COUNT)]
    consumer = create_consumer({"enable.partition.eof": True})
    consumer.assign(partitions)
    reached_offsets = [0] * PARTITION_COUNT
    end_offsets = None
    while end_offsets is None or any(reached < end for reached, end in zip(reached_offsets, end_offsets, strict=True)):
        if end_offsets is None and not is_running():
            uncommitted = create_consumer({"isolation.level": "read_uncommitted"})
            end_offsets = [uncommitted.get_watermark_offsets(partition, TIMEOUT_S)[1] for partition in partitions]
        message = consumer.poll(0.1)
        if message is None:
            continue
        if message.error() is None:
            print("READ", message.value().decode(), name)
        elif message.error().name() == "_PARTITION_EOF":
            reached_offsets[message.partition()] = message.offset()


try:
    {"produce": produce_transactions, "read": read_topic}[role]()
except KafkaException:
    traceback.print_exc()
    os._exit(1)
sys.stdout.flush()
os._exit(0)
