"""Like LongTransactions.java, with librdkafka. Arguments: SETTINGS_JSON DURATION_S."""
import json, random, sys, threading, time
from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition


def run_producer(name):
    settings, generator, deadline, number = json.loads(sys.argv[1]), random.Random(name), time.time() + int(sys.argv[2]), 0
    producer, consumer = Producer({**settings, 'transactional.id': name, 'linger.ms': 0}), Consumer({**settings, 'group.id': name})
    producer.init_transactions(60)
    while time.time() < deadline:
        end, commit, count = time.time() + generator.choice([12, 0.2]), generator.random() < .7, 0
        try:
            producer.begin_transaction()
            while time.time() < end:
                producer.produce('data', f'{name} {number} {count} x', partition=generator.randrange(12))
                count += 1
                time.sleep(generator.random() * .04)
            producer.send_offsets_to_transaction([TopicPartition('data', 0, number)], consumer.consumer_group_metadata(), 50)
            producer.flush()
            (producer.commit_transaction if commit else producer.abort_transaction)()
            sys.stdout.write(f'{"committed" if commit else "aborted"} {name} {number} {count}\n')
        except KafkaException as error:
            sys.stdout.write(f'error {name} {number} {count} {error}\n')
            producer.abort_transaction()
        number += 1


for index in range(4):
    threading.Thread(target=run_producer, args=(f'librdkafka{index}',)).start()
