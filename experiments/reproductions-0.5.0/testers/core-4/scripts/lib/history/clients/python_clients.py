"""Recording clients of librdkafka and kafka-python. Arguments: OUTPUT_DIRECTORY PROCESS_NAME SPECIFICATION..., as for JavaClients."""
import itertools, logging, pathlib, random, sys, threading, time, zlib
import confluent_kafka, kafka

directory = pathlib.Path(sys.argv[1])
failed_producers = []
history_file, history_lock = open(directory / f"{sys.argv[2]}.history", "w"), threading.Lock()


def record_event(kind, client, topic="-", partition=-1, offset=-1, record_id="-", number=-1, text="-"):
    with history_lock:
        history_file.write(f"{time.monotonic_ns() // 1000}\t{kind}\t{client}\t{topic}\t{partition}\t{offset}\t{record_id}\t{number}\t{' '.join(str(text).split())}\n")


def has_signal(file_name):
    return (directory / file_name).exists()


def compute_checksum(value):
    return -1 if value is None else zlib.crc32(value)


class Client:
    def __init__(self, text):
        self.values = dict(pair.split("=", 1) for pair in text.split(";"))
        self.name, self.topics, self.sequences = self.values["name"], self.values["topics"].split(","), itertools.count(1)
        self.settings = {key: value for key, value in self.values.items() if "." in key or key == "debug"}

    def create_record(self, partition_counts, transaction="-"):
        topic = random.choice(self.topics)
        partition = int(random.random() ** int(self.values.get("skew", 2)) * partition_counts[topic])
        record_id, value = f"{self.name}.{next(self.sequences)}", random.randbytes(random.randint(1, 2 * int(self.values.get("size", 1000))))
        record_event("SEND", self.name, topic, partition, -1, record_id, compute_checksum(value), f"k {transaction}")
        return topic, record_id, {"partition": partition, "key": b"k", "value": value, "headers": [("id", record_id.encode())]}

    def iterate_at_rate(self):
        due_seconds = time.monotonic()
        while not has_signal("stop-writing"):
            due_seconds += 1 / int(self.values.get("rate", 100))
            time.sleep(max(0, due_seconds - time.monotonic()))
            yield

    def run_role(self):
        try:
            getattr(self, f"run_{self.values['role']}")()
            record_event("DONE", self.name)
        except Exception as failure:
            record_event("FATAL", self.name, text=repr(failure))


class LibrdkafkaClient(Client):
    def create_settings(self, added_settings):
        tls_settings = {"security.protocol": "sasl_ssl", "sasl.mechanism": "SCRAM-SHA-512", "sasl.username": "billing", "sasl.password": "billing-password", "ssl.ca.location": self.values["ca_file"]} if "ca_file" in self.values else {}
        return {**added_settings, **tls_settings, **self.settings}

    def read_partition_counts(self, producer):
        return {topic: len(producer.list_topics(topic).topics[topic].partitions) for topic in self.topics}

    def send_record(self, producer, partition_counts, transaction="-"):
        topic, record_id, fields = self.create_record(partition_counts, transaction)

        def record_delivery(error, message):
            if error:
                record_event("ERROR", self.name, text=error)
            else:
                record_event("ACK", self.name, topic, fields["partition"], -1 if message.offset() is None else max(-1, message.offset()), record_id)
        producer.produce(topic, on_delivery=record_delivery, **fields)
        producer.poll(0)

    def run_producer(self):
        producer = confluent_kafka.Producer(self.create_settings({"enable.idempotence": True}))
        partition_counts = self.read_partition_counts(producer)
        for _ in self.iterate_at_rate():
            try:
                self.send_record(producer, partition_counts)
            except confluent_kafka.KafkaException as failure:
                if failure.args[0].code() not in (confluent_kafka.KafkaError._UNKNOWN_TOPIC, confluent_kafka.KafkaError._UNKNOWN_PARTITION):
                    raise
                record_event("ERROR", self.name, text=failure)
        producer.flush()

    def run_transactions(self):
        """Behaves like Writer.writeTransactions."""
        group_metadata = confluent_kafka.Consumer({"group.id": self.name, "log_level": 0}).consumer_group_metadata()
        numbers = itertools.count(1)
        while True:
            producer = confluent_kafka.Producer(self.create_settings({"transactional.id": self.name}))
            try:
                producer.init_transactions()
                partition_counts = self.read_partition_counts(producer)
                while not has_signal("stop-writing"):
                    if random.random() < 0.05:
                        partition_counts = self.read_partition_counts(producer)
                    number = next(numbers)
                    try:
                        self.write_transaction(producer, partition_counts, group_metadata, number)
                    except confluent_kafka.KafkaException as failure:
                        if "continues" not in self.values or not failure.args[0].txn_requires_abort():
                            raise
                        record_event("ERROR", self.name, text=failure)
                        producer.abort_transaction(60)
                        record_event("ABORT_ACK", self.name, record_id=f"{self.name}.{number}")
                return
            except (confluent_kafka.KafkaException, SystemError) as failure:
                record_event("ERROR", self.name, text=failure)
                failed_producers.append(producer)

    def write_transaction(self, producer, partition_counts, group_metadata, number):
        transaction = f"{self.name}.{number}"
        producer.begin_transaction()
        for _ in range(random.randint(1, 12)):
            self.send_record(producer, partition_counts, transaction)
        producer.send_offsets_to_transaction([confluent_kafka.TopicPartition(self.topics[0], 0, number)], group_metadata)
        producer.flush()
        time.sleep(random.uniform(0, 0.15))
        if random.random() < 0.25:
            producer.abort_transaction()
        else:
            record_event("COMMIT_REQUEST", self.name, offset=number, record_id=transaction)
            producer.commit_transaction()
            record_event("COMMIT_ACK", self.name, offset=number, record_id=transaction)

    def run_member(self):
        """With `pause_ms`, the member stops polling for that time after each 5 s."""
        consumer = confluent_kafka.Consumer(self.create_settings({"group.id": self.name, "auto.offset.reset": "earliest"}))
        consumer.subscribe(self.topics)
        pause_start_seconds = time.monotonic() + 5
        while not has_signal("stop-reading"):
            if "pause_ms" in self.values and time.monotonic() > pause_start_seconds and not has_signal("stop-writing"):
                time.sleep(int(self.values["pause_ms"]) / 1000)
                pause_start_seconds = time.monotonic() + 5
            for message in consumer.consume(500, 0.05):
                if message.error():
                    record_event("ERROR", self.name, text=message.error())
                else:
                    record_event("READ", self.name, message.topic(), message.partition(), message.offset(), message.headers()[0][1].decode(),
                                 compute_checksum(message.value()), message.key().decode())
        consumer.close()


class KafkaPythonClient(Client):
    def create_settings(self):
        tls_settings = {"security_protocol": "SASL_SSL", "sasl_mechanism": "SCRAM-SHA-512", "sasl_plain_username": "billing", "sasl_plain_password": "billing-password", "ssl_cafile": self.values["ca_file"]} if "ca_file" in self.values else {}
        return {"bootstrap_servers": self.settings["bootstrap.servers"].split(","), **tls_settings}

    def run_producer(self):
        producer = kafka.KafkaProducer(enable_idempotence=True, acks="all", max_in_flight_requests_per_connection=1, **self.create_settings())
        partition_counts = {topic: len(producer.partitions_for(topic)) for topic in self.topics}
        for _ in self.iterate_at_rate():
            topic, record_id, fields = self.create_record(partition_counts)
            future = producer.send(topic, **fields)
            future.add_callback(lambda record_id, result: record_event("ACK", self.name, result.topic, result.partition, result.offset, record_id), record_id)
            future.add_errback(lambda failure: record_event("ERROR", self.name, text=repr(failure)))
        producer.close()

    def run_member(self):
        consumer = kafka.KafkaConsumer(*self.topics, group_id=self.name, auto_offset_reset="earliest", isolation_level="read_committed", **self.create_settings())
        while not has_signal("stop-reading"):
            for record in itertools.chain(*consumer.poll(200).values()):
                record_event("READ", self.name, record.topic, record.partition, record.offset, record.headers[0][1].decode(), compute_checksum(record.value), record.key.decode())
        consumer.close()


logging.basicConfig(level=logging.WARNING, format="%(asctime)s %(name)s %(message).300s")
client_class = KafkaPythonClient if sys.argv[2].startswith("kafka-python") else LibrdkafkaClient
threads = [threading.Thread(target=client_class(text).run_role) for text in sys.argv[3:]]
for thread in threads:
    thread.start()
while any(thread.is_alive() for thread in threads):
    time.sleep(0.2)
    with history_lock:
        history_file.flush()
history_file.close()
