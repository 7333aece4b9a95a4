#!/usr/bin/env python3
"""Drives a cluster with librdkafka clients in open loop, verifies every record, and prints the end-to-end latency.

    librdkafka-load.py RATE PARTITION_COUNT BOOTSTRAP_SERVER WARMUP_S DURATION_S

Requires the package confluent-kafka. Producers are idempotent, consumers have fixed assignments, and all other settings are defaults.
"""

import multiprocessing
import random
import struct
import sys
import time

from confluent_kafka import OFFSET_BEGINNING, Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

PRODUCER_COUNT = CONSUMER_COUNT = 3
TOPIC = "librdkafka-load"
HEADER = struct.Struct("iid")  # The producer's index, its sequence in the partition, and the intended send time.
PADDING = random.Random(1).randbytes(1024 - HEADER.size)
SETUP_S = 3
DRAIN_TIMEOUT_S = 3


def produce_records(config, producer_index, rate, partition_count, start_time, end_time):
    """Returns the number of records."""
    producer = Producer({**config, "enable.idempotence": True})
    sequences = [0] * partition_count
    intended_time = start_time
    while intended_time < end_time:
        while time.monotonic() < intended_time:
            producer.poll(0)
            time.sleep(0.0005)
        partition = int(partition_count * random.random() ** 2)  # Low indexes are busier.
        value = HEADER.pack(producer_index, sequences[partition], intended_time) + PADDING
        try:
            producer.produce(TOPIC, value, partition=partition)
        except BufferError:
            producer.poll(0.01)
            continue
        sequences[partition] += 1
        intended_time += random.expovariate(rate)
    producer.flush(60)
    return sum(sequences)


def consume_records(config, partitions, measurement_time, end_time):
    """Returns the number of records, and the latencies of those intended from `measurement_time` on."""
    consumer = Consumer({**config, "group.id": TOPIC})
    consumer.assign([TopicPartition(TOPIC, partition, OFFSET_BEGINNING) for partition in partitions])
    sequences, latencies, delivery_time = {}, [], end_time
    while time.monotonic() < max(delivery_time, end_time) + DRAIN_TIMEOUT_S:
        if (message := consumer.poll(0.5)) is None:
            continue
        delivery_time = time.monotonic()
        producer_index, sequence, intended_time = HEADER.unpack_from(message.value())
        key = (producer_index, message.partition())
        if sequence != sequences.get(key, 0) or message.value()[HEADER.size :] != PADDING:
            raise AssertionError(f"unexpected record at partition={message.partition()} offset={message.offset()}: error={message.error()}")
        sequences[key] = sequence + 1
        if intended_time >= measurement_time:
            latencies.append(delivery_time - intended_time)
    consumer.close()
    return sum(sequences.values()), latencies


def run_load(rate, partition_count, bootstrap_server, warmup_s, duration_s):
    config = {"bootstrap.servers": bootstrap_server, "log_level": 2}
    start_time, measurement_time, end_time = (time.monotonic() + delay_s for delay_s in (SETUP_S, warmup_s, warmup_s + duration_s))
    with multiprocessing.Pool(PRODUCER_COUNT + CONSUMER_COUNT) as pool:
        admin = AdminClient(config)
        admin.create_topics([NewTopic(TOPIC, partition_count, 3, config={"min.insync.replicas": "2"})])[TOPIC].result()
        time.sleep(1)
        producers = [
            pool.apply_async(produce_records, (config, index, rate / PRODUCER_COUNT, partition_count, start_time, end_time))
            for index in range(PRODUCER_COUNT)
        ]
        consumers = [
            pool.apply_async(consume_records, (config, range(index, partition_count, CONSUMER_COUNT), measurement_time, end_time))
            for index in range(CONSUMER_COUNT)
        ]
        sent_count = sum(result.get() for result in producers)
        missing_count = sent_count - sum(result.get()[0] for result in consumers)
        latencies = sorted(latency for result in consumers for latency in result.get()[1])
    p50_ms, p99_ms = (1000 * latencies[int(fraction * len(latencies))] for fraction in (0.5, 0.99))
    print(f"librdkafka: sent {sent_count} missing {missing_count} p50 {p50_ms:.1f} p99 {p99_ms:.1f}")
    return missing_count != 0


if __name__ == "__main__":
    if len(sys.argv) != 6:
        sys.exit(__doc__)
    sys.exit(run_load(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3], int(sys.argv[4]), int(sys.argv[5])))
