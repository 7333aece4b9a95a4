"""A librdkafka KIP-848 member of group billing on topic orders, with the shipped settings. Prints its assignment at each change."""
import os, sys
from confluent_kafka import Consumer
lines = open(os.environ['EPOCHLOG_HOME'] + '/config/clients/librdkafka.properties').read().splitlines()
consumer = Consumer({**dict(line.split('=', 1) for line in lines if line and line[0] != '#'), 'bootstrap.servers': sys.argv[1], 'group.id': 'billing', 'debug': 'cgrp'})
consumer.subscribe(['orders'])
previous = None
while True:
    consumer.poll(0.05)
    if (indexes := sorted(partition.partition for partition in consumer.assignment())) != previous:
        print(previous := indexes, flush=True)
