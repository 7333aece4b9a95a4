"""Alternates aborted and committed transactions without awaiting sends. Arguments: bootstrap servers, library, topic, outcome of even transactions, interval_ms."""
import asyncio
import logging
import sys
import time

logging.basicConfig(level=logging.WARNING)
SERVERS, LIBRARY, TOPIC, OUTCOME, INTERVAL_MS = sys.argv[1:]
TRANSACTION_COUNT, PARTITION_COUNT = 20, 6


def run_synchronous_client():
    if LIBRARY == 'kafka-python':
        from kafka import KafkaProducer, OffsetAndMetadata, TopicPartition
        producer = KafkaProducer(bootstrap_servers=SERVERS, transactional_id=TOPIC, max_in_flight_requests_per_connection=1)
        send_record = producer.send
    else:
        from confluent_kafka import Producer
        producer = Producer({'bootstrap.servers': SERVERS, 'transactional.id': TOPIC})
        send_record = producer.produce
    producer.init_transactions()
    for index in range(TRANSACTION_COUNT):
        producer.begin_transaction()
        for partition in range(PARTITION_COUNT):
            send_record(TOPIC, f'{index}-{partition}'.encode(), partition=partition)
            time.sleep(float(INTERVAL_MS) / 1000)
        if LIBRARY == 'kafka-python':
            producer.send_offsets_to_transaction({TopicPartition(TOPIC, 0): OffsetAndMetadata(index, '', -1)}, TOPIC)
        producer.flush()
        outcome = 'commit' if index % 2 else OUTCOME
        getattr(producer, f'{outcome}_transaction')()
        print(index, outcome, flush=True)


async def run_aiokafka():
    from aiokafka import AIOKafkaProducer, TopicPartition
    async with AIOKafkaProducer(bootstrap_servers=SERVERS, transactional_id=TOPIC) as producer:
        for index in range(TRANSACTION_COUNT):
            await producer.begin_transaction()
            for partition in range(PARTITION_COUNT):
                await producer.send(TOPIC, f'{index}-{partition}'.encode(), partition=partition)
                await asyncio.sleep(float(INTERVAL_MS) / 1000)
            await producer.send_offsets_to_transaction({TopicPartition(TOPIC, 0): index}, TOPIC)
            await producer.flush()
            outcome = 'commit' if index % 2 else OUTCOME
            await getattr(producer, f'{outcome}_transaction')()
            print(index, outcome, flush=True)


asyncio.run(run_aiokafka()) if LIBRARY == 'aiokafka' else run_synchronous_client()
