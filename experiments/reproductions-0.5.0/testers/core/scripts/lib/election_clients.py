"""librdkafka clients that write each result to librdkafka.events. Arguments: DIRECTORY BOOTSTRAP_SERVERS TOPICS."""
import pathlib, random, re, sys, threading, time
from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
DIRECTORY, TOPICS = pathlib.Path(sys.argv[1]), sys.argv[3].split(",")
SETTINGS = {"bootstrap.servers": sys.argv[2], "socket.timeout.ms": 1200, "socket.connection.setup.timeout.ms": 1000, "reconnect.backoff.max.ms": 1000, "log_level": 0}
EVENTS, is_stopping = open(DIRECTORY / "librdkafka.events", "ab", buffering=0), (DIRECTORY / "stop-producers").exists


def write_event(*fields):
    EVENTS.write(("\t".join(map(str, (int(time.time() * 1000), *fields))) + "\n").encode())


def send_record(producer, topic, record_id):
    partition, is_compacted = random.randrange(3), topic.startswith("compact")
    key, is_tombstone = f"k{random.randrange(random.choice([20, 400]))}" if is_compacted else record_id, is_compacted and random.random() < 0.25
    write_event("sent", topic, partition, record_id, key, str(is_tombstone).lower())
    producer.produce(topic, None if is_tombstone else record_id + " " + "x" * 300, key, partition, headers={"id": record_id},
                     on_delivery=lambda error, message: write_event("failed" if error else "acknowledged", topic, partition, record_id, error or message.offset()))


def run_producer(name):
    producer, index = Producer({**SETTINGS, "enable.idempotence": True}), 0
    while not is_stopping():
        index += 1
        for topic in TOPICS:
            send_record(producer, topic, f"{name}.{index}-{topic}")
        producer.poll(0)
        time.sleep(0.06)
    producer.flush(30)


def run_transactions(name):
    producers, producer, index = [], None, 0
    while not is_stopping():
        index += 1
        try:
            if producer is None:
                producers.append(producer := Producer({**SETTINGS, "transactional.id": name}))
                producer.init_transactions(60)
            producer.begin_transaction()
            for count in range(random.randint(1, 6)):
                send_record(producer, random.choice(TOPICS), f"{name}.{index}-{count}")
                time.sleep(random.random() / 10)
            producer.flush(60)
            time.sleep(random.random() / 3)
            if random.random() < 0.33:
                producer.abort_transaction(40)
                write_event("transaction", f"{name}.{index}", "aborted")
            else:
                write_event("transaction", f"{name}.{index}", "requested")
                producer.commit_transaction(40)
                write_event("transaction", f"{name}.{index}", "committed")
        except (KafkaException, SystemError) as error:
            write_event("error", name, error)
            producer = None
    time.sleep(1000)


def run_consumer(name, isolation, max_pause_seconds):
    positions = {(topic, index): TopicPartition(topic, index, 0) for topic in TOPICS for index in range(3)}
    while True:
        consumer = Consumer({**SETTINGS, "group.id": name, "isolation.level": isolation, "auto.offset.reset": "error", "enable.auto.commit": False, "fetch.wait.max.ms": 200})
        consumer.assign(list(positions.values()))
        end_seconds = time.monotonic() + random.uniform(4, 10)
        while not max_pause_seconds or time.monotonic() < end_seconds or is_stopping():
            if (message := consumer.poll(0.2)) is None:
                continue
            topic, index = message.topic(), message.partition()
            if not message.error():
                write_event("read", name, topic, index, message.offset(), message.leader_epoch(), message.headers()[0][1].decode())
                positions[topic, index] = TopicPartition(topic, index, message.offset() + 1, leader_epoch=message.leader_epoch())
            elif match := re.search(r"truncation detected at offset (\d+).*end offset is (\d+) \(offset leader epoch (-?\d+)", message.error().str()):
                write_event("diverged", name, topic, index, match[2], match[1])
                positions[topic, index] = TopicPartition(topic, index, int(match[2]), leader_epoch=int(match[3]))
                consumer.incremental_unassign([TopicPartition(topic, index)])
                consumer.incremental_assign([positions[topic, index]])
            else:
                write_event("error", name, topic, index, message.error())
        consumer.close()
        end_seconds = time.monotonic() + random.uniform(0, max_pause_seconds)
        while time.monotonic() < end_seconds and not is_stopping():
            time.sleep(0.1)


for task in [(run_producer, "pr"), (run_transactions, "tr0"), (run_transactions, "tr1"), (run_consumer, "librdkafka-committed", "read_committed", 0), (run_consumer, "librdkafka-late-uncommitted", "read_uncommitted", 30)]:
    threading.Thread(target=task[0], args=task[1:]).start()
