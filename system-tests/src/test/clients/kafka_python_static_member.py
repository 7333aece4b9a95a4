"""Restarts a static member, polls until the end of the input, and prints its partition count. See KnownClientIssuesTest."""

import os
import select
import sys
import time

from kafka import KafkaConsumer

bootstrap_servers, topic, expected_partition_count = sys.argv[1:]
ASSIGNMENT_TIMEOUT_S = 5


def start_member():
    member = KafkaConsumer(topic, bootstrap_servers=bootstrap_servers.split(","), group_id=topic, group_instance_id="instance")
    # Without the topic's metadata, the first assignment would need a second join too.
    while not member.partitions_for_topic(topic):
        time.sleep(0.1)
    while not member.assignment():
        member.poll(timeout_ms=1000)
    return member


start_member().close()
consumer = start_member()
print("restarted", flush=True)

# With timeout_ms=0, a poll always returns between the JoinGroup and SyncGroup responses.
while not select.select([sys.stdin], [], [], 0.01)[0]:
    consumer.poll(timeout_ms=0)

deadline = time.monotonic() + ASSIGNMENT_TIMEOUT_S
while len(consumer.assignment()) < int(expected_partition_count) and time.monotonic() < deadline:
    consumer.poll(timeout_ms=500)
print(len(consumer.assignment()), flush=True)
os._exit(0)
