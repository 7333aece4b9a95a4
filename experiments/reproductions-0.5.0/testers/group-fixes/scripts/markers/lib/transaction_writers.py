"""The librdkafka counterpart of TransactionWriters.java, with the same arguments."""
import os, random, sys, threading, time, traceback
from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
servers, directory, producer_count, partition_count = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])


def write_line(text):
    os.write(1, (text + "\n").encode())


def call_with_retries(function, *arguments):
    while True:
        try:
            return function(*arguments, 30)
        except KafkaException as exception:
            write_line(f"SEND_ERROR in {function.__name__}: {exception}")
            if not exception.args[0].retriable():
                raise


def run_transactions(name):
    producer, number, retired_producers = None, 0, []
    consumer = Consumer({"group.id": "group-" + name, "log_level": 0})
    while not os.path.exists(directory + "/stop"):
        number += 1
        try:
            if not producer:
                producer = Producer({"bootstrap.servers": servers, "transactional.id": name, "linger.ms": 0, "batch.size": 2048, **({"debug": "topic,eos,metadata,msg,broker", "client.id": name} if os.environ.get("CLIENT_DEBUG") else {"log_level": 0})})
                retired_producers.append(producer)
                call_with_retries(producer.init_transactions)
            is_burst = os.path.exists(directory + "/burst")
            is_wide = not is_burst and random.randrange(2) == 0
            record_count, first_partition = partition_count if is_wide else 8, random.randrange(partition_count)
            write_line(f"OUTCOME {name} {number} {record_count} unknown")
            avoids_credits = os.path.exists(directory + "/avoid")
            producer.begin_transaction()
            for index in range(record_count):
                producer.produce("credits" if index % 2 and not avoids_credits else "debits", bytes(10 if is_burst and index < 2 else 10), f"{name} {number} {index}",
                                 (first_partition + (index if is_wide else index // 4)) % partition_count, on_delivery=lambda error, _: error and write_line(f"SEND_ERROR {error.name()}"))
                if not is_wide and random.randrange(3) == 0:
                    time.sleep(random.random() * 0.15)
            call_with_retries(producer.send_offsets_to_transaction, [TopicPartition("input", 0, number)], consumer.consumer_group_metadata())
            producer.flush(60)
            while os.path.exists(directory + "/hold"):
                time.sleep(0.02)
            is_commit = random.randrange(4) > 0
            call_with_retries(producer.commit_transaction if is_commit else producer.abort_transaction)
            write_line(f"OUTCOME {name} {number} {record_count} {'committed' if is_commit else 'aborted'}")
            time.sleep(random.random() * 0.5)
        except KafkaException as exception:
            write_line(f"FATAL {exception}")
            producer = None
    retired_producers.append(Producer({"bootstrap.servers": servers, "transactional.id": name, "log_level": 0}))
    retired_producers[-1].init_transactions(30)


threads = [threading.Thread(target=run_transactions, args=[f"rdkafka{index}"], name=f"rdkafka{index}") for index in range(producer_count)]
for thread in threads:
    thread.start()
while not os.path.exists(directory + "/stop"):
    time.sleep(0.5)
time.sleep(20)
for thread in threads:
    if thread.is_alive():
        write_line(f"FATAL STUCK {thread.name} {[entry.line[:70] for entry in traceback.extract_stack(sys._current_frames()[thread.ident])[-2:]]}")
for thread in threads:
    thread.join()
os._exit(0)
