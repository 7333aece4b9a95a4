"""Arguments: LIBRARY SERVERS TOPIC ISOLATION_LEVEL. Prints each value of partition 0, and each exception."""
import asyncio, sys
library, servers, topic, isolation_level = sys.argv[1:]
if library.startswith("kafka-python"):
    from kafka import KafkaConsumer, TopicPartition
    consumer = KafkaConsumer(bootstrap_servers=servers.split(","), auto_offset_reset="earliest", isolation_level=isolation_level)
    consumer.assign([TopicPartition(topic, 0)])
    while True:
        for records in consumer.poll(500).values():
            for record in records:
                print(record.offset, record.value and record.value.decode(), flush=True)
elif library == "aiokafka":
    from aiokafka import AIOKafkaConsumer, TopicPartition
    async def read_records():
        consumer = AIOKafkaConsumer(bootstrap_servers=servers, auto_offset_reset="earliest", isolation_level=isolation_level)
        await consumer.start()
        consumer.assign([TopicPartition(topic, 0)])
        async for record in consumer:
            print(record.offset, record.value and record.value.decode(), flush=True)
    asyncio.run(read_records())
elif library == "librdkafka":
    from confluent_kafka import Consumer, TopicPartition
    consumer = Consumer({"bootstrap.servers": servers, "group.id": "unused", "enable.auto.commit": False, "isolation.level": isolation_level, "log_level": 0})
    consumer.assign([TopicPartition(topic, 0, -2)])
    while True:
        if (message := consumer.poll(0.5)) is not None:
            print(message.offset(), message.error() or message.value().decode(), flush=True)
