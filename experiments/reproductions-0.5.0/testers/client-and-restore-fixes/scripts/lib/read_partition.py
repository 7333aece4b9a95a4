"""Arguments: LIBRARY BOOTSTRAP_SERVERS TOPIC ISOLATION_LEVEL MAX_BYTES LAST_OFFSET. Prints the offsets read from partition 0 as JSON."""
import json, sys, time
library, servers, topic, level, max_bytes, last_offset = *sys.argv[1:5], int(sys.argv[5]), int(sys.argv[6])
offsets, deadline = [], time.time() + 25


def is_running():
    return time.time() < deadline and offsets[-1:] != [last_offset]


if library == 'librdkafka':
    from confluent_kafka import Consumer, TopicPartition
    consumer = Consumer({'bootstrap.servers': servers, 'group.id': 'reader', 'client.id': 'billing-restore-consumer', 'isolation.level': level, 'fetch.message.max.bytes': max_bytes, 'auto.offset.reset': 'error'})
    consumer.assign([TopicPartition(topic, 0, -2)])
    while is_running():
        if message := consumer.poll(0.2):
            offsets.append(str(message.error()) if message.error() else message.offset())
elif library == 'kafka-python':
    from kafka import KafkaConsumer, TopicPartition
    consumer = KafkaConsumer(bootstrap_servers=servers, isolation_level=level, max_partition_fetch_bytes=max_bytes, auto_offset_reset='earliest')
    consumer.assign([TopicPartition(topic, 0)])
    while is_running():
        offsets += [record.offset for records in consumer.poll(200).values() for record in records]
else:
    import asyncio
    from aiokafka import AIOKafkaConsumer, TopicPartition

    async def read_records():
        consumer = AIOKafkaConsumer(bootstrap_servers=servers, isolation_level=level, max_partition_fetch_bytes=max_bytes, auto_offset_reset='earliest')
        await consumer.start()
        consumer.assign([TopicPartition(topic, 0)])
        while is_running():
            offsets.extend(record.offset for records in (await consumer.getmany(timeout_ms=200)).values() for record in records)
        await consumer.stop()
    asyncio.run(read_records())
print(json.dumps(offsets))
