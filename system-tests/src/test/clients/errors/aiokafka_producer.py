"""aiokafka. ProducerErrorTest describes the interface."""

import asyncio
import sys

from aiokafka import AIOKafkaProducer
from aiokafka.errors import KafkaError

bootstrap_servers, topic, profile = sys.argv[1:]


async def print_result(key, future):
    try:
        metadata = await future
        print("acknowledged", key, metadata.partition, metadata.offset, flush=True)
    except KafkaError as error:
        print("failed", key, type(error).__name__, flush=True)


async def produce_lines():
    settings = {"request_timeout_ms": 1500} if profile == "expiring" else {}
    async with AIOKafkaProducer(bootstrap_servers=bootstrap_servers, enable_idempotence=True, **settings) as producer:
        tasks = []
        while line := await asyncio.to_thread(sys.stdin.readline):
            key, value = line.strip().split(":")
            try:
                future = await producer.send(topic, key=key.encode(), value=value.encode())
                tasks.append(asyncio.create_task(print_result(key, future)))
            except KafkaError as error:
                print("failed", key, type(error).__name__, flush=True)
        await asyncio.gather(*tasks)


asyncio.run(produce_lines())
