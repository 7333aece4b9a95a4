"""Prints partition, key and value of each committed record of the topic `output`. Argument: BOOTSTRAP_SERVERS."""
import os, sys
from confluent_kafka import Consumer, TopicPartition
consumer = Consumer({"bootstrap.servers": sys.argv[1], "group.id": "check", "enable.auto.commit": False, "enable.partition.eof": True, "log_level": 0,
                     **({"security.protocol": "sasl_ssl", "sasl.mechanism": "SCRAM-SHA-512", "sasl.username": "billing", "sasl.password": "billing-password",
                         "ssl.ca.location": os.environ["CA_FILE"]} if "CA_FILE" in os.environ else {})})
consumer.assign([TopicPartition("output", index, -2) for index in range(4)])
remaining = set(range(4))
while remaining:
    if (message := consumer.poll(1)) is not None:
        remaining.discard(message.partition()) if message.error() else print(message.key().decode(), message.value().decode(), message.timestamp()[1])
