"""Stock librdkafka group members for the cluster of $REPRODUCTIONS/core/lib."""
import threading
from cluster import *
from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic


def start_apache_kafka(cluster):
    path, port = cluster.directory / "kafka.properties", cluster.brokers[0].kafka_port
    path.write_text(f"process.roles=broker,controller\nnode.id=0\ncontroller.quorum.voters=0@127.0.0.1:{port + 1}\ncontroller.listener.names=CONTROLLER\n"
                    f"listeners=PLAINTEXT://127.0.0.1:{port},CONTROLLER://127.0.0.1:{port + 1}\nlog.dirs={cluster.directory}/disk-kafka\noffsets.topic.replication.factor=1\n"
                    "offsets.topic.num.partitions=1\ntransaction.state.log.replication.factor=1\ntransaction.state.log.min.isr=1\ntransaction.state.log.num.partitions=1\n")
    java = [f"{cluster.jdk}/bin/java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-cp", os.environ["KAFKA_LIBS"] + "/*"]
    log = open(cluster.directory / "kafka.log", "w")
    subprocess.run([*java, "kafka.tools.StorageTool", "format", "-t", "MkU3OEVBNTcwNTJENDM2Qk", "-c", path], check=True, stdout=log, stderr=log)
    cluster.processes.append(subprocess.Popen([*java, "kafka.Kafka", path], stdout=log, stderr=log))
    cluster.bootstrap_servers = f"127.0.0.1:{port}"


def start_cluster(cluster, topic, partition_count):
    start_apache_kafka(cluster) if "--kafka" in sys.argv else cluster.start_nodes()
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap_servers, "log_level": 0})
    admin.create_topics([NewTopic(topic, partition_count)], request_timeout=90)[topic].result()


def write_records(cluster, topic, partition_count, record_count):
    producer = Producer({"bootstrap.servers": cluster.bootstrap_servers, "enable.idempotence": True, "log_level": 0})
    for partition in list(range(partition_count)) * record_count:
        producer.produce(topic, b"record", partition=partition)
    assert producer.flush(60) == 0


def commit_offsets(cluster, group, topic, partition_count, offset):
    consumer = Consumer({"bootstrap.servers": cluster.bootstrap_servers, "group.id": group})
    consumer.committed([TopicPartition(topic, 0)], 60)
    consumer.commit(offsets=[TopicPartition(topic, index, offset) for index in range(partition_count)], asynchronous=False)
    consumer.close()


class Member:
    """Polls on a thread of its own, and commits nothing."""

    def __init__(self, cluster, group, topic, added_settings=()):
        settings = {"bootstrap.servers": cluster.bootstrap_servers, "group.id": group, "enable.auto.commit": False, "log_level": 0,
                    **({"partition.assignment.strategy": "cooperative-sticky"} if "--classic" in sys.argv else {"group.protocol": "consumer"}),
                    **{"auto.offset.reset": argument.removeprefix("--reset=") for argument in sys.argv if argument.startswith("--reset=")}, **dict(added_settings)}
        self.consumer, self.partitions, self.positions, self.errors, self.is_closing = Consumer(settings), set(), [], [], False
        self.consumer.subscribe([topic], on_assign=lambda _, partitions: self.partitions.update(entry.partition for entry in partitions),
                                on_revoke=lambda _, partitions: self.partitions.difference_update(entry.partition for entry in partitions))
        self.thread = threading.Thread(target=self.poll_records, daemon=True)
        self.thread.start()

    def poll_records(self):
        while not self.is_closing:
            if (message := self.consumer.poll(0.1)) is not None:
                self.errors.append(message.error().str()) if message.error() else self.positions.append((message.partition(), message.offset()))
        self.consumer.close()

    def close_consumer(self):
        self.is_closing = True
        self.thread.join()
