"""Runs one consumer or admin call of a Python client for each input line, and prints "ok RESULT" or "error MESSAGE"."""
import asyncio
import json
import logging
import sys
import time

logging.basicConfig(level=logging.WARNING)
BOOTSTRAP_SERVERS, LIBRARY = sys.argv[1:3]
SETTINGS = json.loads(sys.argv[3]) if len(sys.argv) > 3 else {}


class Librdkafka:
    def run_call(self, name, *words):
        from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, TopicPartition
        from confluent_kafka.admin import AdminClient
        settings = {'bootstrap.servers': BOOTSTRAP_SERVERS, **SETTINGS}
        if name in ('join', 'assign'):
            self.consumer = Consumer({**settings, 'group.id': words[0], 'enable.auto.commit': False})
            self.consumer.subscribe(['events']) if name == 'join' else self.consumer.assign([TopicPartition('events', 0)])
            while not self.consumer.assignment():
                self.consumer.poll(0.1)
        elif name == 'commit':
            self.consumer.commit(offsets=[TopicPartition('events', 0, int(words[0]))], asynchronous=False)
        elif name == 'commit-series':
            for offset in range(int(words[0]), int(words[1])):
                self.consumer.commit(offsets=[TopicPartition('events', 0, offset)], asynchronous=True)
            self.consumer.commit(offsets=[TopicPartition('events', 0, int(words[1]))], asynchronous=False)
        elif name == 'leave':
            self.consumer.close()
        elif name == 'admin':
            self.admin = AdminClient(settings)
        elif name == 'describe':
            self.admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions(words[0])])[words[0]].result()
        elif name == 'delete':
            self.admin.delete_consumer_groups([words[0]])[words[0]].result()
        elif name == 'alter':
            result = self.admin.alter_consumer_group_offsets([ConsumerGroupTopicPartitions(words[0], [TopicPartition('events', 0, int(words[1]))])])[words[0]].result()
            assert not result.topic_partitions[0].error, result.topic_partitions


class KafkaPython:
    def run_call(self, name, *words):
        from kafka import KafkaAdminClient, KafkaConsumer, OffsetAndMetadata, TopicPartition
        from kafka.errors import NoError
        if name in ('join', 'assign'):
            self.consumer = KafkaConsumer(bootstrap_servers=BOOTSTRAP_SERVERS, group_id=words[0], enable_auto_commit=False, **SETTINGS)
            self.consumer.subscribe(['events']) if name == 'join' else self.consumer.assign([TopicPartition('events', 0)])
            while not self.consumer.assignment():
                self.consumer.poll(1000)
        elif name == 'commit':
            self.consumer.commit({TopicPartition('events', 0): OffsetAndMetadata(int(words[0]), '', -1)})
        elif name == 'leave':
            self.consumer.close()
        elif name == 'admin':
            self.admin = KafkaAdminClient(bootstrap_servers=BOOTSTRAP_SERVERS)
        elif name == 'init':
            from kafka import KafkaProducer
            settings = {key: tuple(value) if key == 'api_version' else value for key, value in SETTINGS.items()}
            self.producer = KafkaProducer(bootstrap_servers=BOOTSTRAP_SERVERS, transactional_id=words[0], max_in_flight_requests_per_connection=1, **settings)
            self.producer.init_transactions()
        elif name == 'send':
            self.producer.send(words[0], words[2].encode(), partition=0).get(15)
        elif name == 'offsets':
            self.producer.send_offsets_to_transaction({TopicPartition(words[1], 0): OffsetAndMetadata(int(words[2]), '', -1)}, words[0])
        elif name == 'transaction':
            getattr(self.producer, f'{words[0]}_transaction')()
        elif name == 'describe':
            self.admin.list_consumer_group_offsets(words[0])
        elif name == 'delete':
            results = self.admin.delete_consumer_groups([words[0]])
            assert results[0][1] is NoError, results


class Aiokafka:
    def __init__(self):
        import threading
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def run_call(self, name, *words):
        return asyncio.run_coroutine_threadsafe(self.await_call(name, *words), self.loop).result()

    async def await_call(self, name, *words):
        from aiokafka import AIOKafkaConsumer, TopicPartition
        if name in ('join', 'assign'):
            self.consumer = AIOKafkaConsumer(bootstrap_servers=BOOTSTRAP_SERVERS, group_id=words[0], enable_auto_commit=False)
            self.consumer.subscribe(['events']) if name == 'join' else self.consumer.assign([TopicPartition('events', 0)])
            await self.consumer.start()
        elif name == 'commit':
            await self.consumer.commit({TopicPartition('events', 0): int(words[0])})
        elif name == 'leave':
            await self.consumer.stop()


client = {'librdkafka': Librdkafka, 'kafka-python': KafkaPython, 'aiokafka': Aiokafka}[LIBRARY]()
for line in sys.stdin:
    try:
        client.run_call(*line.split())
        print('ok', flush=True)
    except Exception as error:
        print('error', repr(error), flush=True)
