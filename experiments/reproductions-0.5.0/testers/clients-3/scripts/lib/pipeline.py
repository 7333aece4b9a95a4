"""Runs Pipeline.java, and injects faults. Needs KAFKA_LIBS and EPOCHLOG_TEST_PYTHON."""
import collections, random, re
from secure import *

LIBRARY_DIRECTORY = Path(__file__).resolve().parent


def get_option(name, default):
    return next((type(default)(argument.split('=', 1)[1]) for argument in sys.argv if argument.startswith(f'--{name}=')), default)


def compile_java(cluster, name):
    """JAVA_CLIENT_LIBS can name a directory with the jars of another client version."""
    other_version = [os.environ['JAVA_CLIENT_LIBS'] + '/*'] if 'JAVA_CLIENT_LIBS' in os.environ else []
    libraries = [path for path in cluster.home.glob('lib/*.jar') if not (other_version and path.name.startswith('kafka-'))]
    cluster.class_path = ':'.join(map(str, [cluster.directory / 'classes', *other_version, *libraries, *(path for pattern in ('kafka-streams*', 'rocksdb*') for path in Path(os.environ['KAFKA_LIBS']).glob(pattern) if not other_version)]))
    cluster.run_program(['javac', '-J-XX:TieredStopAtLevel=1', '-nowarn', '-cp', cluster.class_path, '-d', cluster.directory / 'classes', LIBRARY_DIRECTORY / f'{name}.java'], quiet=True)


def start_java(cluster, log_name, class_name, *arguments):
    with open(cluster.directory / f'{log_name}.log', 'a') as log:
        return cluster.start_process(['java', '-Xmx400m', '-XX:+UseSerialGC', '-XX:TieredStopAtLevel=1', f'-Djava.io.tmpdir={cluster.directory}', f'-Dlogback.configurationFile={LIBRARY_DIRECTORY}/warnings.xml',
                                      '-cp', cluster.class_path, class_name, cluster.get_bootstrap_servers(), *arguments], stdout=log, stderr=log)


def start_pipeline(cluster, log_name, user, *arguments):
    return start_java(cluster, log_name, 'Pipeline', cluster.directory / f'{user}.properties', *arguments)


def read_events(cluster, log_name, *event_types):
    return [fields for fields in map(str.split, (cluster.directory / f'{log_name}.log').read_text(errors='replace').splitlines()) if len(fields) > 1 and fields[1] in event_types]


def count_errors(cluster, log_name):
    return dict(collections.Counter(re.sub(r'\d+', 'N', ' '.join(row[2:]))[:230] for row in read_events(cluster, log_name, 'ERROR', 'FAILED')).most_common(6))


def read_topic(settings, topic, partition_count, get_value=lambda message: message.value().decode()):
    """Returns the (key, value) of the committed records."""
    from confluent_kafka import Consumer, TopicPartition
    consumer = Consumer({**settings, 'group.id': 'checker', 'enable.auto.commit': False, 'enable.partition.eof': True, 'fetch.wait.max.ms': 50})
    consumer.assign([TopicPartition(topic, index, -2) for index in range(partition_count)])
    records, ended, deadline = [], set(), time.monotonic() + 60
    while len(ended) < partition_count:
        require_condition(time.monotonic() < deadline, f'topic={topic} was not read to its end')
        for message in consumer.consume(5000, 0.2):
            if not message.error():
                records.append((message.key().decode(), get_value(message)))
            elif message.error().name() == '_PARTITION_EOF':
                ended.add(message.partition())
    consumer.close()
    return records


def inject_fault(cluster, kind):
    broker = random.choice(cluster.brokers)
    log_message(f'fault={kind} broker={broker.node_id} time={time.strftime("%T")}')
    if kind in ('kill', 'stop', 'shards'):
        broker.stop_process(signal.SIGTERM if kind == 'stop' else signal.SIGKILL)
        if kind == 'shards':
            broker.settings['shard.count'] = min(3, broker.settings.get('shard.count', 1) + 1)
        time.sleep(2.5)
        broker.start_process()
    elif kind == 'kill-all':
        for node in cluster.brokers:
            node.stop_process()
        time.sleep(2.5)
        for node in cluster.brokers:
            node.start_process()
    elif kind == 'pause':
        broker.process.send_signal(signal.SIGSTOP)
        time.sleep(random.uniform(1, 6))
        broker.process.send_signal(signal.SIGCONT)
    elif kind == 'isolate':
        cluster.isolate_nodes([broker])
        time.sleep(random.uniform(2, 6))
        cluster.isolate_nodes([])
    elif kind in ('drop-requests', 'drop-responses'):
        cluster.install_rules([f'tcp {"dport" if kind == "drop-requests" else "sport"} {broker.kafka_port} drop'])
        time.sleep(random.uniform(2, 6))
        cluster.isolate_nodes([])
    wait_until(lambda: all(node.is_ready() for node in cluster.brokers), None, 12)
    for node in cluster.list_nodes():
        require_condition(node.process.poll() is None, f'node {node.node_id} exited: {node.read_log()[-1500:]}')
    if kind == 'shards':
        run_as(cluster, 'admin', 'cluster', 'rebalance', '--execute', check=False, quiet=True)


def list_error_lines(cluster):
    return [line[:260] for node in cluster.list_nodes() for line in node.read_log().splitlines() if ' ERROR ' in line]


def start_plain_cluster(cluster):
    """With --kafka, the nodes are those of Apache Kafka."""
    if '--kafka' not in sys.argv:
        cluster.brokers, cluster.controllers = [Node(cluster, node_id) for node_id in range(3)], [Node(cluster, 1000)]
        cluster.isolate_nodes([])
        return cluster.start_cluster()
    from confluent_kafka.admin import AdminClient
    cluster.brokers, cluster.controllers = [Node(cluster, node_id) for node_id in range(3)], [Node(cluster, 1000)]
    java = ['java', '-Xmx600m', '-XX:+UseSerialGC', '-XX:TieredStopAtLevel=1', '-cp', os.environ['KAFKA_LIBS'] + '/*']
    formatters, controller_port = [], cluster.controllers[0].peer_port
    for node in cluster.list_nodes():
        settings = {'node.id': node.node_id, 'process.roles': 'broker' if node.is_broker else 'controller', 'log.dirs': node.data_directory, 'controller.listener.names': 'CONTROLLER',
                    'listeners': f'PLAINTEXT://127.0.0.1:{node.kafka_port}' if node.is_broker else f'CONTROLLER://127.0.0.1:{controller_port}', 'controller.quorum.voters': f'1000@127.0.0.1:{controller_port}',
                    'min.insync.replicas': 2, 'default.replication.factor': 3, 'auto.create.topics.enable': 'false', 'offsets.topic.num.partitions': 4, 'transaction.state.log.num.partitions': 4}
        node.config_path.write_text(''.join(f'{key}={value}\n' for key, value in settings.items()))
        formatters.append(cluster.start_process([*java, 'kafka.tools.StorageTool', 'format', '-t', 'q1Sh-9_ISia_zwGINzRvyQ', '-c', node.config_path], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))

        def start_process(node=node):
            with open(node.log_path, 'a') as log:
                node.process = cluster.start_process([*java, 'kafka.Kafka', node.config_path], stdout=log, stderr=log)
        node.start_process = start_process
    [formatter.wait() for formatter in formatters], [node.start_process() for node in cluster.list_nodes()]
    admin = AdminClient({'bootstrap.servers': cluster.get_bootstrap_servers(), 'log_level': 0})
    wait_until(lambda: len(admin.list_topics(timeout=90).brokers) == 3, 'three brokers of Kafka', 90, 0.5)
