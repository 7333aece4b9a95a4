"""Recording librdkafka clients, and a checker of their history."""
import collections
import itertools
import logging
import threading
import time

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, KafkaException, Producer, TopicPartition

from cluster import log_message, wait_until

LOGGER = logging.getLogger('clients')
LOGGER.addHandler(logging.NullHandler())
LOGGER.propagate = False


class Workload:
    def __init__(self, cluster):
        self.cluster, self.is_writing, self.is_reading = cluster, True, True
        self.writers, self.readers, self.violations = [], [], []
        self.acknowledgements = collections.defaultdict(dict)  # (topic, index) -> offset -> (key, value)
        self.reads = collections.defaultdict(dict)  # (group, topic, index) -> offset -> value
        self.commits = {}  # (group, topic, index) -> offset
        self.transactions = {}  # ID -> 'open', 'committing', 'committed' or 'aborted'
        self.errors = collections.Counter()
        self.paused_topics, self.broker_count, self.transaction_partitions = set(), len(cluster.brokers) or 8, []

    def build_settings(self, **settings):
        return {'bootstrap.servers': ','.join(f'127.0.0.1:{19000 + index}' for index in range(self.broker_count)), 'logger': LOGGER, 'reconnect.backoff.max.ms': 500,
                'topic.metadata.refresh.interval.ms': 3000, **self.cluster.client_settings, **{key.replace('_', '.'): value for key, value in settings.items()}}

    def start_thread(self, threads, function, *arguments):
        threads.append(threading.Thread(target=function, args=arguments, daemon=True))
        threads[-1].start()

    def record_delivery(self, error, message):
        if error:
            self.errors[f'produce {message.topic()} {error.name()}'] += 1
        elif message.offset() is not None and message.offset() >= 0:
            entry = (message.key(), message.value())
            if self.acknowledgements[message.topic(), message.partition()].setdefault(message.offset(), entry) != entry:
                self.violations.append(f'offset={message.offset()} of {message.topic()}-{message.partition()} was acknowledged twice')

    def start_producer(self, topic, partition_count, rate=100, size=400, key_count=0):
        def write_records():
            producer = None
            for number in itertools.count():
                if not self.is_writing:
                    break
                producer = producer if producer is not None else Producer(self.build_settings(enable_idempotence=True, linger_ms=20))
                try:
                    while topic in self.paused_topics and self.is_writing:
                        producer.poll(0.1)
                    is_tombstone = key_count and number % 7 == 3
                    producer.produce(topic, None if is_tombstone else f'{topic}:{number}:'.ljust(size, 'x').encode(), key=str(number % key_count) if key_count else None,
                                     partition=(number % key_count if key_count else number) % partition_count, on_delivery=self.record_delivery)
                    producer.poll(0)
                except (KafkaException, BufferError, SystemError) as error:
                    self.errors[f'produce {topic} {str(error)[:110]}'] += 1
                    if 'FATAL' in str(error).upper() or isinstance(error, SystemError):
                        producer = None
                    time.sleep(0.2)
                time.sleep(1 / rate)
            if producer is not None and producer.flush(40):
                self.violations.append(f'the producer of {topic} has undelivered records')
        self.start_thread(self.writers, write_records)

    def start_transactions(self, topics):
        def write_transactions():
            producer = None
            for number in itertools.count():
                if not self.is_writing:
                    break
                try:
                    if producer is None:
                        producer = Producer(self.build_settings(transactional_id='writer', transaction_timeout_ms=20000))
                        producer.init_transactions(15)
                    self.transactions[number] = 'open'
                    producer.begin_transaction()
                    for topic, index in topics:
                        producer.produce(topic, f'tx:{number}:{topic}-{index}'.encode(), key=f'tx{number}', partition=index)
                    producer.flush(15)
                    if number % 4 == 3:
                        producer.abort_transaction(15)
                        self.transactions[number] = 'aborted'
                    else:
                        self.transactions[number] = 'committing'
                        producer.commit_transaction(15)
                        self.transactions[number] = 'committed'
                except (KafkaException, SystemError) as error:
                    self.errors[f'transaction {str(error)[:70]}'] += 1
                    self.abandoned_producers.append(producer)
                    if producer is not None:
                        producer.purge(blocking=False)
                    producer = None
                    time.sleep(1)
                time.sleep(0.1)
            producer = Producer(self.build_settings(transactional_id='writer'))
            producer.init_transactions(30)
        self.transaction_partitions, self.abandoned_producers = topics, []
        self.start_thread(self.writers, write_transactions)

    def start_consumer(self, group, topics, protocol='classic'):
        def read_records():
            while self.is_reading:
                settings = {'session_timeout_ms': 10000} if protocol == 'classic' else {'group_protocol': protocol}
                consumer = Consumer(self.build_settings(group_id=group, enable_auto_commit=False, auto_offset_reset='latest', **settings))
                consumer.subscribe(topics)
                end_time = time.monotonic() + 12
                while self.is_reading and time.monotonic() < end_time:
                    positions = {}
                    for message in consumer.consume(2000, 0.5):
                        if message.error():
                            self.errors[f'consume {group} {message.error().name()}'] += 1
                            continue
                        key = (group, message.topic(), message.partition())
                        if message.offset() < self.commits.get(key, 0) and key not in positions:
                            self.errors[f'reread below the commit {group} {message.topic()}'] += 1
                        if self.reads[key].setdefault(message.offset(), message.value()) != message.value():
                            self.violations.append(f'{key} offset={message.offset()} was read with two values')
                        positions[key] = TopicPartition(message.topic(), message.partition(), message.offset() + 1, leader_epoch=message.leader_epoch())
                    try:
                        for partition in consumer.commit(offsets=list(positions.values()), asynchronous=False) if positions else []:
                            if not partition.error:
                                self.commits[group, partition.topic, partition.partition] = partition.offset
                    except KafkaException as error:
                        self.errors[f'commit {group} {error.args[0].name()}'] += 1
                consumer.close()
        self.start_thread(self.readers, read_records)

    def read_topic(self, topic, partition_count):
        consumer = Consumer(self.build_settings(group_id='unused', enable_auto_commit=False, enable_partition_eof=True, auto_offset_reset='earliest'))
        consumer.assign([TopicPartition(topic, index, OFFSET_BEGINNING) for index in range(partition_count)])
        records, remaining, deadline = {index: {} for index in range(partition_count)}, set(range(partition_count)), time.monotonic() + 60
        while remaining and time.monotonic() < deadline:
            for message in consumer.consume(5000, 0.3):
                if not message.error():
                    records[message.partition()][message.offset()] = (message.key(), message.value())
                elif message.error().code() == KafkaError._PARTITION_EOF:
                    remaining.discard(message.partition())
        consumer.close()
        if remaining:
            self.violations.append(f'partitions {remaining} of {topic} cannot be read to the end')
        return records

    def stop_writers(self):
        self.is_writing = False
        for thread in self.writers:
            thread.join(90)

    def check_values(self, partition_counts, groups):
        """After `quarantine restore`, offsets have changed. Each acknowledged value must be in the log once, and each group must have read it."""
        self.stop_writers()

        def list_unread():
            return [(group, *partition, len(unread)) for group, topics in groups.items() for partition, entries in self.acknowledgements.items()
                    if partition[0] in set(topics) & set(partition_counts) and (unread := {value for _, value in entries.values()} - set(self.reads[group, *partition].values()))]
        if not wait_until(lambda: not list_unread(), None, 70, 1):
            self.violations.append(f'unread (group, topic, index, count): {list_unread()}')
        self.is_reading = False
        for topic, partition_count in partition_counts.items():
            for index, records in self.read_topic(topic, partition_count).items():
                counts = collections.Counter(value for _, value in records.values())
                if lost := [offset for offset, (_, value) in self.acknowledgements[topic, index].items() if value not in counts]:
                    self.violations.append(f'{topic}-{index} lost {len(lost)} records, offsets {min(lost)} to {max(lost)}')
                if duplicates := [offset for offset, (_, value) in records.items() if counts[value] > 1]:
                    self.violations.append(f'{topic}-{index} has duplicates at offsets {duplicates[:10]}')
        log_message(f'acknowledged={sum(map(len, self.acknowledgements.values()))} errors={dict(self.errors)}')
        return self.violations

    def check_history(self, partition_counts, groups, expiring_topics=(), compacted_topics=()):
        """groups maps each group to the topics of which it must have read every acknowledged record."""
        self.stop_writers()

        def list_unread():
            return [(group, topic, index, len(unread), min(unread)) for group, topics in groups.items() for topic in topics for index in range(partition_counts[topic])
                    if (unread := self.acknowledgements[topic, index].keys() - self.reads[group, topic, index].keys())]
        if not wait_until(lambda: not list_unread(), None, 70, 1):
            self.violations.append(f'unread (group, topic, index, count, first offset): {list_unread()}')
        self.is_reading = False
        transaction_counts = collections.Counter()
        for topic, partition_count in partition_counts.items():
            for index, records in self.read_topic(topic, partition_count).items():
                expected = self.acknowledgements[topic, index]
                if topic in compacted_topics:
                    if wrong := [offset for offset, entry in records.items() if expected.get(offset, entry) != entry]:
                        self.violations.append(f'{topic}-{index} has other records at offsets {wrong[:10]}')
                    log_message(f'{topic}-{index} has {len(records)} of {len(expected)} records after compaction')
                    latest_offsets = {key: offset for offset, (key, _) in sorted({**expected, **records}.items())}
                    stored_keys = {key for key, _ in records.values()}
                    expected = {offset: (key, value) for offset, (key, value) in expected.items()
                                if offset == latest_offsets[key] and (value is not None or key in stored_keys)}
                elif topic in expiring_topics:
                    expected = {offset: entry for offset, entry in expected.items() if offset in records}
                if lost := [offset for offset, entry in expected.items() if records.get(offset) != entry]:
                    self.violations.append(f'{topic}-{index} lost {len(lost)} records, offsets {min(lost)} to {max(lost)}')
                values = [value for _, (_, value) in sorted(records.items()) if value is not None]
                for prefix in (f'{topic}:'.encode(), b'java:'):
                    numbers = [int(value.split(b':')[1]) for value in values if value.startswith(prefix)]
                    if numbers != sorted(numbers):
                        self.violations.append(f'{topic}-{index} has reordered records with prefix={prefix}')
                if len(values) != len(set(values)):
                    self.violations.append(f'{topic}-{index} has {len(values) - len(set(values))} duplicates')
                transaction_counts.update(int(value.split(b':')[1]) for value in values if value.startswith(b'tx:'))
                for (group, *partition), reads in list(self.reads.items()):
                    if partition == [topic, index] and topic not in (*expiring_topics, *compacted_topics):
                        if wrong := [offset for offset, value in list(reads.items()) if records.get(offset, (0, 0))[1] != value]:
                            self.violations.append(f'{group} read {len(wrong)} records of {topic}-{index} that the log lacks, from offset={min(wrong)}')
        for number, state in self.transactions.items():
            complete_count = len(self.transaction_partitions)
            if transaction_counts[number] not in {'committed': [complete_count], 'committing': [0, complete_count]}.get(state, [0]):
                self.violations.append(f'transaction {number} is {state}, and has record_count={transaction_counts[number]}')
        log_message(f'acknowledged={sum(map(len, self.acknowledgements.values()))} transactions={collections.Counter(self.transactions.values())} errors={dict(self.errors)}')
        return self.violations
