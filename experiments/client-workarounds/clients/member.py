"""Usage: member.py SERVERS TOPIC. A librdkafka member that prints its assignment twice a second, and closes at the end of its input."""
import select
import sys
import time
from confluent_kafka import Consumer

consumer = Consumer({'bootstrap.servers': sys.argv[1], 'group.id': sys.argv[2], 'group.protocol': 'consumer', 'log_level': 0})
consumer.subscribe([sys.argv[2]])
while not select.select([sys.stdin], [], [], 0)[0]:
    consumer.poll(0.5)
    print(int(time.time() * 1000), 'OWNS', *(partition.partition for partition in consumer.assignment()), flush=True)
consumer.close()
