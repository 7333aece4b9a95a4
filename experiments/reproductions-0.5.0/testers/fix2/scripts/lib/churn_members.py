"""Runs two KIP-848 members in each of six groups on topics orders and volatile. Members of odd groups pause up to 4 s between polls."""
import os, random, sys, threading, time
from confluent_kafka import Consumer


def run_member(group_index):
    consumer = Consumer({'bootstrap.servers': sys.argv[1], 'group.id': f'librdkafka-{group_index}', 'group.protocol': 'consumer', 'auto.offset.reset': 'earliest', 'enable.auto.commit': os.environ.get('AUTO_COMMIT', 'true'),
                         **({'debug': 'cgrp', 'client.id': f'group{group_index}'} if os.environ.get('DEBUG_GROUPS') else {})})
    consumer.subscribe(['orders', 'volatile'], on_assign=lambda *_: None)
    while True:
        for message in consumer.consume(100, 0.5):
            if not message.error():
                os.write(1, f'librdkafka-{group_index} {message.value().decode()}\n'.encode())
        time.sleep(random.uniform(0, 4) * (group_index % 2))


for index in range(12):
    threading.Thread(target=run_member, args=[index // 2]).start()
