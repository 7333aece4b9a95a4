"""Arguments: bootstrap servers, library, mode, group ID, topics, partition count."""
import logging, sys
logging.basicConfig(level=logging.WARNING)
SERVERS, LIBRARY, MODE, GROUP_ID = sys.argv[1:5]
TOPICS = sys.argv[5].split(',')
PARTITIONS = [(topic, index) for topic in TOPICS for index in range(int(sys.argv[6]))]


def print_record(topic, partition, offset, value):
    print(topic, partition, offset, value.split(b' ')[0].decode())


async def run_aiokafka():
    from aiokafka import AIOKafkaConsumer, TopicPartition
    consumer = AIOKafkaConsumer(bootstrap_servers=SERVERS, group_id=GROUP_ID, isolation_level='read_committed',
                                **({'group_instance_id': 'first', 'session_timeout_ms': 45000} if MODE == 'static' else {}))
    await consumer.start()
    consumer.assign([TopicPartition(*partition) for partition in PARTITIONS]) if MODE == 'assign' else consumer.subscribe(TOPICS)
    print('started')
    async for message in consumer:
        print_record(message.topic, message.partition, message.offset, message.value)

if LIBRARY.startswith('librdkafka'):
    from confluent_kafka import Consumer, TopicPartition
    consumer = Consumer({'bootstrap.servers': SERVERS, 'group.id': GROUP_ID, 'check.crcs': True,
                         **({'group.protocol': 'consumer'} if LIBRARY.endswith('848') else {}),
                         **({'group.instance.id': 'first'} if MODE == 'static' else {})})
    consumer.assign([TopicPartition(*partition) for partition in PARTITIONS]) if MODE == 'assign' else consumer.subscribe(TOPICS)
    print('started')
    while True:
        if (message := consumer.poll(0.5)) is not None:
            if message.error():
                print(message.error(), file=sys.stderr)
            else:
                print_record(message.topic(), message.partition(), message.offset(), message.value())
elif LIBRARY == 'aiokafka':
    import asyncio
    asyncio.run(run_aiokafka())
else:
    from kafka import KafkaConsumer, TopicPartition
    consumer = KafkaConsumer(bootstrap_servers=SERVERS, group_id=GROUP_ID, isolation_level='read_committed',
                             **({'group_instance_id': 'first', 'session_timeout_ms': 45000} if MODE == 'static' else {}))
    consumer.assign([TopicPartition(*partition) for partition in PARTITIONS]) if MODE == 'assign' else consumer.subscribe(TOPICS)
    print('started')
    for message in consumer:
        print_record(message.topic, message.partition, message.offset, message.value)
