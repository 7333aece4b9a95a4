"""Arguments: servers, producer count. Default librdkafka producers write one record to each of 60 partitions in a loop; even ones use transactions.

Prints "name time" after each successful round. A producer is replaced after any error that is neither retriable nor abortable.
"""
import os, sys, threading, time
from confluent_kafka import KafkaException, Producer


def write_line(text):
    os.write(1, f"{text}\n".encode())


def run_producer(name, is_transactional):
    producer, retired_producers = None, []
    while True:
        try:
            if not producer:
                producer = Producer({"bootstrap.servers": sys.argv[1], "client.id": name, "enable.idempotence": True, "message.timeout.ms": 60000, "debug": os.environ.get("CLIENT_DEBUG", "feature"),
                                     **({"transactional.id": name} if is_transactional else {})})
                retired_producers.append(producer)
                is_transactional and producer.init_transactions()
            is_transactional and producer.begin_transaction()
            for partition in range(60):
                producer.produce("events", b"record", partition=partition)
            while remaining_count := producer.flush(10):
                write_line(f"WAITING {name} remaining_count={remaining_count}")
            is_transactional and producer.commit_transaction()
            write_line(f"ROUND {name} {time.time()}")
        except KafkaException as exception:
            write_line(f"REPLACED {name} {exception}")
            producer = None
            time.sleep(1)


for index in range(int(sys.argv[2])):
    threading.Thread(target=run_producer, args=[f"{'idempotent' if index % 2 else 'transactional'}-{index}", index % 2 == 0]).start()
