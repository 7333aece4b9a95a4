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


class AiokafkaClient:
    async def connect(self):
        import aiokafka

        settings = {"bootstrap_servers": BOOTSTRAP_SERVERS}
        self.create_position = lambda offset: {aiokafka.TopicPartition(TOPIC, 0): int(offset)}
        self.producer = aiokafka.AIOKafkaProducer(transactional_id=TOPIC, **settings)
        self.consumer = aiokafka.AIOKafkaConsumer(TOPIC, group_id=TOPIC, enable_auto_commit=False, **settings)
        await self.producer.start()
        await self.consumer.start()

    async def send_record(self, value):
        await self.producer.send_and_wait(TOPIC, value.encode())

    async def send_offset(self, offset):
        await self.producer.send_offsets_to_transaction(self.create_position(offset), TOPIC + "-source")

    async def commit_offset(self, offset):
        await self.consumer.commit(self.create_position(offset))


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
