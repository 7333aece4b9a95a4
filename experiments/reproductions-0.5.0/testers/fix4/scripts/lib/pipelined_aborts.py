"""PipelinedAborts.java for librdkafka. Arguments: bootstrap servers, topic, and whether to flush before an abort."""
import random
import sys
import time
from confluent_kafka import Producer

SERVERS, TOPIC, MODE = sys.argv[1:]
producer = Producer({'bootstrap.servers': SERVERS, 'transactional.id': TOPIC, 'batch.num.messages': 8, 'log_level': 3})
producer.init_transactions(30)
committed_indexes, index, deadline = [], 0, time.time() + 45
while time.time() < deadline:
    producer.begin_transaction()
    for record in range(300):
        producer.produce(TOPIC, f'{index}-{record}', partition=record % 6)
    if index % 2:
        producer.commit_transaction(20)
        committed_indexes.append(index)
    else:
        producer.flush(20) if MODE == 'flush' else time.sleep(random.random() * 0.04)
        print('aborting', index, file=sys.stderr)
        producer.abort_transaction(20)
    index += 1
print(committed_indexes)
