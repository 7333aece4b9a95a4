"""Executes the commands of RefusedRequestTest with one library: python_client.py LIBRARY BOOTSTRAP_SERVERS TOPIC CLIENT_ID."""
import asyncio
import inspect
import sys

LIBRARY, BOOTSTRAP_SERVERS, TOPIC, CLIENT_ID = sys.argv[1:]


class ConfluentClient:
    async def connect(self):
        import confluent_kafka.admin

        settings = {"bootstrap.servers": BOOTSTRAP_SERVERS}
        self.create_position = lambda offset: [confluent_kafka.TopicPartition(TOPIC, 0, int(offset))]
        self.producer = confluent_kafka.Producer(settings | {"transactional.id": TOPIC})
        self.consumer = confluent_kafka.Consumer(settings | {"group.id": TOPIC, "enable.auto.commit": False})
        self.source = confluent_kafka.Consumer(settings | {"group.id": TOPIC + "-source"})
        self.admin = confluent_kafka.admin.AdminClient(settings)
        self.producer.init_transactions()
        self.consumer.subscribe([TOPIC])
        while not self.consumer.assignment():
            self.consumer.poll(0.1)

    def send_record(self, value):
        self.producer.produce(TOPIC, value)
        self.producer.flush()

    def send_offset(self, offset):
        self.producer.send_offsets_to_transaction(self.create_position(offset), self.source.consumer_group_metadata())

    def commit_offset(self, offset):
        self.consumer.commit(offsets=self.create_position(offset), asynchronous=False)

    def delete_group(self, group_id):
        self.admin.delete_consumer_groups([group_id])[group_id].result()

    def delete_topic(self):
        self.admin.delete_topics([TOPIC])[TOPIC].result()

    def delete_records(self):
        [future] = self.admin.delete_records(self.create_position(-1)).values()
        future.result()

    def set_retention(self, value):
        from confluent_kafka.admin import ConfigResource

        [future] = self.admin.alter_configs([ConfigResource("topic", TOPIC, {"retention.ms": value})]).values()
        future.result()


class KafkaPythonClient:
    async def connect(self):
        import kafka

        settings = {"bootstrap_servers": BOOTSTRAP_SERVERS} | ({"client_id": CLIENT_ID} if CLIENT_ID else {})
        self.create_position = lambda offset: {kafka.TopicPartition(TOPIC, 0): kafka.OffsetAndMetadata(int(offset), "", -1)}
        self.producer = kafka.KafkaProducer(transactional_id=TOPIC, **settings)
        self.consumer = kafka.KafkaConsumer(TOPIC, group_id=TOPIC, enable_auto_commit=False, **settings)
        self.admin = kafka.KafkaAdminClient(**settings)
        self.producer.init_transactions()
        while not self.consumer.assignment():
            self.consumer.poll(1000)

    def send_record(self, value):
        self.producer.send(TOPIC, value.encode()).get()

    def send_offset(self, offset):
        self.producer.send_offsets_to_transaction(self.create_position(offset), TOPIC + "-source")

    def commit_offset(self, offset):
        self.consumer.commit(self.create_position(offset))

    def delete_group(self, group_id):
        [(_, error)] = self.admin.delete_consumer_groups([group_id])
        if error.errno:
            raise error()

    def delete_topic(self):
        self.admin.delete_topics([TOPIC])

    def delete_records(self):
        self.admin.delete_records(dict.fromkeys(self.create_position(0), -1))

    def set_retention(self, value):
        """alter_configs returns every error instead of raising it."""
        from kafka.admin import ConfigResource

        [(error_code, message, *_)] = self.admin.alter_configs([ConfigResource("topic", TOPIC, {"retention.ms": value})]).resources
        if error_code:
            raise RuntimeError(message)


class AiokafkaClient:
    async def connect(self):
        import aiokafka.admin

        settings = {"bootstrap_servers": BOOTSTRAP_SERVERS}
        self.create_position = lambda offset: {aiokafka.TopicPartition(TOPIC, 0): int(offset)}
        self.producer = aiokafka.AIOKafkaProducer(transactional_id=TOPIC, **settings)
        self.consumer = aiokafka.AIOKafkaConsumer(TOPIC, group_id=TOPIC, enable_auto_commit=False, **settings)
        self.admin = aiokafka.admin.AIOKafkaAdminClient(client_id="billing", **settings)
        await self.admin.start()
        await self.producer.start()
        await self.consumer.start()

    async def send_record(self, value):
        await self.producer.send_and_wait(TOPIC, value.encode())

    async def send_offset(self, offset):
        await self.producer.send_offsets_to_transaction(self.create_position(offset), TOPIC + "-source")

    async def commit_offset(self, offset):
        await self.consumer.commit(self.create_position(offset))

    async def delete_topic(self):
        await self.admin.delete_topics([TOPIC])

    async def set_retention(self, value):
        from aiokafka.admin.config_resource import ConfigResource

        await self.admin.alter_configs([ConfigResource("topic", TOPIC, {"retention.ms": value})])


async def execute_commands():
    client = {"confluent": ConfluentClient, "kafka-python": KafkaPythonClient, "aiokafka": AiokafkaClient}[LIBRARY]()
    while line := await asyncio.to_thread(sys.stdin.readline):
        name, *arguments = line.split()
        try:
            result = getattr(client.producer if name.endswith("_transaction") else client, name)(*arguments)
            if inspect.isawaitable(result):
                await result
            print("ok", flush=True)
        except Exception as error:
            print(f"failed: {error!r}", flush=True)


asyncio.run(execute_commands())
