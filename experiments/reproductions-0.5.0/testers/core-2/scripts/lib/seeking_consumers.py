"""Compares reads from random offsets with expected.json. Arguments: LIBRARY BOOTSTRAP_SERVERS DIRECTORY SECONDS."""
import asyncio, json, pathlib, random, sys, time
library, servers, expected = sys.argv[1], sys.argv[2], json.loads((pathlib.Path(sys.argv[3]) / "expected.json").read_text())
deadline, seek_count, violation_count = time.monotonic() + int(sys.argv[4]), 0, 0
if library == "librdkafka":
    from confluent_kafka import Consumer, TopicPartition
    consumers = [Consumer({"bootstrap.servers": servers, "group.id": "seek", "enable.auto.commit": False, "check.crcs": True, "fetch.wait.max.ms": 10, "max.partition.fetch.bytes": size}) for size in (200, 1 << 20)]

    def read_records(topic, offset, count):
        consumer = random.choice(consumers)
        consumer.assign([TopicPartition(topic, 0, offset)])
        messages = consumer.consume(count, 5)
        consumer.unassign()
        return [[message.offset(), message.value() and message.value()[:12].decode(), message.timestamp()[1]] for message in messages]
elif library == "kafka-python":
    import kafka
    consumers = [kafka.KafkaConsumer(bootstrap_servers=servers.split(","), isolation_level="read_committed", fetch_max_wait_ms=10, max_partition_fetch_bytes=size) for size in (200, 1 << 20)]

    def read_records(topic, offset, count):
        consumer, records, end_seconds = random.choice(consumers), [], time.monotonic() + 5
        consumer.assign([kafka.TopicPartition(topic, 0)])
        consumer.seek(kafka.TopicPartition(topic, 0), offset)
        while len(records) < count and time.monotonic() < end_seconds:
            records += [[r.offset, r.value and r.value[:12].decode(), r.timestamp] for batch in consumer.poll(100, max_records=random.choice([1, 7, 500])).values() for r in batch]
        return records[:count]
else:
    import aiokafka
    loop = asyncio.new_event_loop()

    async def create_consumer(size):
        consumer = aiokafka.AIOKafkaConsumer(bootstrap_servers=servers, isolation_level="read_committed", fetch_max_wait_ms=10, max_partition_fetch_bytes=size)
        await consumer.start()
        return consumer
    consumers = [loop.run_until_complete(create_consumer(size)) for size in (200, 1 << 20)]

    async def read_async(topic, offset, count):
        consumer, records, end_seconds = random.choice(consumers), [], time.monotonic() + 5
        consumer.assign([aiokafka.TopicPartition(topic, 0)])
        consumer.seek(aiokafka.TopicPartition(topic, 0), offset)
        while len(records) < count and time.monotonic() < end_seconds:
            records += [[r.offset, r.value and r.value[:12].decode(), r.timestamp] for batch in (await consumer.getmany(timeout_ms=100)).values() for r in batch]
        return records[:count]

    def read_records(*arguments):
        return loop.run_until_complete(read_async(*arguments))
while time.monotonic() < deadline and violation_count < 4:
    topic = random.choice(list(expected))
    offset = random.randrange(expected[topic][-1][0])
    expected_records = [record for record in expected[topic] if record[0] >= offset][:40]
    try:
        actual_records = read_records(topic, offset, len(expected_records))
    except Exception as failure:
        actual_records = [repr(failure)[:200]]
    seek_count += 1
    if actual_records != expected_records:
        violation_count += 1
        index = next((i for i, (a, e) in enumerate(zip(actual_records, expected_records)) if a != e), len(actual_records))
        print("VIOLATION", library, topic, offset, index, actual_records[max(0, index - 1):index + 2], expected_records[max(0, index - 1):index + 2], flush=True)
print(library, f"seek_count={seek_count} violation_count={violation_count}", flush=True)
import os; os._exit(bool(violation_count))
