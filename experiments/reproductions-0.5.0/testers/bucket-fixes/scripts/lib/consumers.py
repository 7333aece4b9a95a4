"""Replays with stock clients."""
import os, subprocess, time
from pathlib import Path
LIBRARY = Path(__file__).resolve().parent

def run_java(*arguments):
    jars = ':'.join(str(path) for pattern in ('kafka-clients-*', 'slf4j-api*') for path in Path(os.environ['KAFKA_LIBS']).glob(pattern))
    result = subprocess.run(['java', '-Xmx700m', '-XX:TieredStopAtLevel=1', '-cp', jars, LIBRARY / 'Replay.java', *map(str, arguments)], capture_output=True, text=True)
    return result.stdout.strip() + (result.stderr[-600:] if result.returncode else '')

def run_kafkajs(*arguments):
    result = subprocess.run(['node', LIBRARY / 'replay.js', *map(str, arguments)], capture_output=True, text=True)
    return result.stdout.strip() + (result.stderr[-600:] if result.returncode else '')

def run_librdkafka(topic, partition_count, record_count, timeout_s, settings=None, offsets=None):
    from confluent_kafka import Consumer, TopicPartition
    consumer = Consumer({'bootstrap.servers': '127.0.0.1:19000', 'group.id': 'g', 'enable.auto.commit': False, 'log_level': 0, **(settings or {})})
    consumer.assign([TopicPartition(topic, index, 0) for index in range(partition_count)])
    start = last = time.monotonic(); total = stall = first = 0
    while total < partition_count * record_count and time.monotonic() - start < timeout_s:
        for message in consumer.consume(500, .1):
            if message.error(): continue
            if offsets is not None: offsets.append(message.offset())
            now = time.monotonic(); total += 1; stall = max(stall, now - last); last = now
            if message.offset() == 0: first = now - start
    result = f'total={total} ms={(time.monotonic() - start) * 1000:.0f} maxStallMs={stall * 1000:.0f} lastFirstRecordMs={first * 1000:.0f}'
    consumer.close()
    return result

def run_kafka_python(topic, partition_count, record_count, timeout_s):
    from kafka import KafkaConsumer, TopicPartition
    consumer = KafkaConsumer(bootstrap_servers='127.0.0.1:19000', auto_offset_reset='earliest')
    consumer.assign([TopicPartition(topic, index) for index in range(partition_count)])
    start = time.monotonic(); total = 0
    while total < partition_count * record_count and time.monotonic() - start < timeout_s:
        total += sum(map(len, consumer.poll(100).values()))
    consumer.close()
    return f'total={total} ms={(time.monotonic() - start) * 1000:.0f}'
