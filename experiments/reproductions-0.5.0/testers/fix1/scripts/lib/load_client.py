"""Runs librdkafka or aiokafka transactions until the deadline, and prints each outcome as LoadClient.java does."""
import asyncio
import random
import sys
import time

BOOTSTRAP_SERVERS, NAME, DEADLINE = sys.argv[1:4]
random.seed(NAME)


def generate_transactions():
    index = 0
    while time.time() < float(DEADLINE):
        mode = random.choice(['commit', 'commit', 'abort', 'refused'])
        refused_index = random.randrange(6) if mode == 'refused' else -1
        yield index, mode, [(f'{NAME}:{index}:{record}'.encode(), b'x' * (70000 if record == refused_index else 0), record % 3) for record in range(6)]
        index += 1
        time.sleep(0.1)


def run_librdkafka():
    from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
    settings = dict(line.strip().split('=') for line in open(sys.argv[4]) if '=' in line and line[0] != '#') if len(sys.argv) > 4 else {}
    producer = Producer({**settings, 'bootstrap.servers': BOOTSTRAP_SERVERS, 'transactional.id': NAME, 'batch.num.messages': 1, 'log_level': 0})
    metadata = Consumer({'group.id': NAME, 'log_level': 0}).consumer_group_metadata()
    producer.init_transactions()
    for index, mode, records in generate_transactions():
        start_s, outcome = time.monotonic(), 'committed'
        try:
            producer.begin_transaction()
            for key, value, partition in records:
                producer.produce('events', value, key, partition=partition)
            producer.send_offsets_to_transaction([TopicPartition('events', 0, index)], metadata, 30)
            if mode == 'abort':
                producer.abort_transaction(30)
                outcome = 'aborted'
            else:
                producer.commit_transaction(30)
        except KafkaException as error:
            outcome = f'aborted {error}'
            print('ERROR', index, error, flush=True)
            producer.abort_transaction(30)
        print('TX', index, mode, 6, round(time.monotonic() - start_s, 1), outcome, flush=True)


async def run_aiokafka():
    from aiokafka import AIOKafkaProducer, TopicPartition
    producer = AIOKafkaProducer(bootstrap_servers=BOOTSTRAP_SERVERS, transactional_id=NAME)
    await producer.start()
    for index, mode, records in generate_transactions():
        start_s, outcome = time.monotonic(), 'committed'
        await producer.begin_transaction()
        try:
            await asyncio.gather(*[await producer.send('events', value, key, partition=partition) for key, value, partition in records])
            await producer.send_offsets_to_transaction({TopicPartition('events', 0): index}, NAME)
            if mode == 'abort':
                outcome = 'aborted'
        except Exception as error:
            outcome = f'aborted {error!r}'
        await (producer.commit_transaction() if outcome == 'committed' else producer.abort_transaction())
        print('TX', index, mode, 6, round(time.monotonic() - start_s, 1), outcome, flush=True)
    await producer.stop()


run_librdkafka() if NAME.startswith('librdkafka') else asyncio.run(run_aiokafka())
print('END', flush=True)
