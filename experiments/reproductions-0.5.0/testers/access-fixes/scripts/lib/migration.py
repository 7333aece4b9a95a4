"""One Apache Kafka node, and MirrorMaker 2 with the release's mirror-maker.properties. Needs KAFKA_LIBS and EPOCHLOG_TEST_PYTHON."""
from common import *

KAFKA_SERVERS = '127.0.0.1:18092'


def build_java_command(cluster, *arguments):
    return ['java', '-XX:TieredStopAtLevel=1', '-Xmx600m', '-cp', f'{os.environ["KAFKA_LIBS"]}/*:{":".join(map(str, cluster.home.glob("lib/logback-*.jar")))}', *arguments]


def start_kafka(cluster, *settings):
    """Returns an admin client of the new Kafka node."""
    from confluent_kafka.admin import AdminClient
    path = cluster.directory / 'kafka.properties'
    path.write_text('\n'.join([
        'node.id=1', 'process.roles=broker,controller', f'listeners=PLAINTEXT://{KAFKA_SERVERS},CONTROLLER://127.0.0.1:18093', 'controller.listener.names=CONTROLLER',
        'controller.quorum.voters=1@127.0.0.1:18093', f'log.dirs={cluster.directory}/kafka-data', 'offsets.topic.replication.factor=1', 'offsets.topic.num.partitions=2',
        'transaction.state.log.replication.factor=1', 'transaction.state.log.min.isr=1', 'transaction.state.log.num.partitions=2', 'group.initial.rebalance.delay.ms=0', *settings]))
    cluster.run_program(build_java_command(cluster, 'kafka.tools.StorageTool', 'format', '-t', 'MkU3OEVBNTcwNTJENDM2Qk', '-c', path), quiet=True)
    with open(cluster.directory / 'kafka.log', 'a') as log:
        cluster.start_process(build_java_command(cluster, 'kafka.Kafka', path), stdout=log, stderr=log)
    admin = AdminClient({'bootstrap.servers': KAFKA_SERVERS, 'log_level': 0})
    admin.list_topics(timeout=90)
    return admin


def create_kafka_topic(admin, topic, partition_count, settings):
    from confluent_kafka.admin import NewTopic
    admin.create_topics([NewTopic(topic, partition_count, 1, config=settings)])[topic].result()


def produce_to_kafka(topic, values, partition=0, **settings):
    from confluent_kafka import Producer
    producer, errors = Producer({'bootstrap.servers': KAFKA_SERVERS, 'enable.idempotence': True, **settings}), []
    for value in values:
        producer.produce(topic, value, value[:20], partition, on_delivery=lambda error, _: errors.append(error))
    producer.flush(60)
    require_condition(errors == [None] * len(values), f'topic={topic} errors={set(errors)}')


def consume_from_kafka(topic, group, record_count):
    """Reads record_count records in group, and commits them."""
    from confluent_kafka import Consumer
    consumer, values = Consumer({'bootstrap.servers': KAFKA_SERVERS, 'group.id': group, 'auto.offset.reset': 'earliest', 'enable.auto.commit': False}), []
    consumer.subscribe([topic])
    wait_until(lambda: values.extend(message.value() for message in consumer.consume(1000, 0.2) if not message.error()) or len(values) >= record_count, 'the records on Kafka', 60, 0)
    consumer.commit(asynchronous=False)
    consumer.close()


def start_mirror_maker(cluster, *settings):
    """Changes only the addresses, and the replication factor of the one topic that MirrorMaker creates on the single Kafka node."""
    path = cluster.directory / 'mirror-maker.properties'
    text = (cluster.home / 'config/clients/mirror-maker.properties').read_text()
    text = text.replace('127.0.0.1:19092', KAFKA_SERVERS).replace('127.0.0.1:9092', cluster.get_bootstrap_servers())
    path.write_text('\n'.join([text, 'offset-syncs.topic.replication.factor=1', *settings]))
    with open(cluster.directory / 'mirror-maker.log', 'a') as log:
        return cluster.start_process(build_java_command(cluster, 'org.apache.kafka.connect.mirror.MirrorMaker', path), stdout=log, stderr=log)


def count_copied_records(cluster, topic):
    return len(cluster.run_command('consume', topic, '--from-beginning', '--until-end', check=False, quiet=True).stdout.splitlines())
