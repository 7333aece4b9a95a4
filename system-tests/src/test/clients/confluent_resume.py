"""Resumes a group with confluent-kafka, prints a number of records, commits their offsets and epochs, and exits.

Arguments: BOOTSTRAP_SERVERS TOPIC GROUP RECORD_COUNT AUTO_OFFSET_RESET
"""

import sys

from confluent_kafka import Consumer

bootstrap_servers, topic, group_id, record_count, reset_policy = sys.argv[1:]
consumer = Consumer({"bootstrap.servers": bootstrap_servers, "group.id": group_id, "auto.offset.reset": reset_policy})
consumer.subscribe([topic])
for _ in range(int(record_count)):
    message = consumer.poll()
    if message.error():
        print(message.error().str())
        break
    print(message.offset(), message.value().decode(), flush=True)
consumer.close()
