"""Five brokers with explicit assignments, and a transactional producer: Java's, or with --librdkafka confluent-kafka's."""
from forced import *

OFFSETS_PARTITION_COUNT = 16


class TransactionalProducer:
    def __init__(self, cluster, transactional_id):
        self.producer = self.process = None
        if '--librdkafka' in sys.argv:
            self.producer = create_producer(cluster, **{'transactional.id': transactional_id, 'transaction.timeout.ms': 600000, 'linger.ms': 0})
            self.producer.init_transactions(60)
        else:
            directory = Path(__file__).resolve().parent
            self.process = cluster.start_process(
                ['java', '-XX:TieredStopAtLevel=1', '-cp', f'{cluster.home}/lib/*', f'-Dlogback.configurationFile={directory}/logback.xml', directory / 'TransactionShell.java',
                 cluster.get_bootstrap_servers(), transactional_id], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)

    def run_commands(self, *commands):
        for command in commands:
            if self.process:
                print(command, file=self.process.stdin)
                result = self.process.stdout.readline().strip()
                require_condition(result == 'OK', f'command={command!r} result={result}')
            elif command.startswith('send'):
                _, topic, value = command.split()
                send_batch(self.producer, topic, [(value, value)])
            else:
                getattr(self.producer, f'{command}_transaction')(*([] if command == 'begin' else [60]))
        log_message(f'acknowledged: {", ".join(commands)}')


def compute_string_hash(text):
    """Equals Java's String.hashCode modulo 2^32."""
    return sum(ord(character) * 31 ** index for index, character in enumerate(reversed(text))) % 2 ** 32


def start_five_brokers(cluster, replicas_by_topic):
    """Returns a transactional ID whose coordinator has replicas on brokers 3 and 4, and on 0 or 1."""
    from confluent_kafka.admin import AdminClient, NewTopic
    cluster.settings['group.offsets.partitions'] = OFFSETS_PARTITION_COUNT
    cluster.start_cluster(broker_count=5, controller_count=1)
    admin = AdminClient({'bootstrap.servers': cluster.get_bootstrap_servers(), 'log_level': 0})
    for topic, replicas in replicas_by_topic.items():
        admin.create_topics([NewTopic(topic, 1, replica_assignment=[replicas])])[topic].result()
    cluster.run_command('group', 'describe', 'none', check=False, quiet=True)
    partitions = admin.list_topics('__consumer_offsets', timeout=20).topics['__consumer_offsets'].partitions
    indexes = [index for index, partition in partitions.items() if sorted(partition.replicas) in ([0, 3, 4], [1, 3, 4])]
    require_condition(indexes, 'no offsets partition has replicas on brokers 3 and 4')
    return next(name for number in range(100) if compute_string_hash(name := f'billing-{number}') % OFFSETS_PARTITION_COUNT in indexes)


def stop_follower(cluster, broker_id, topic):
    cluster.stop_nodes([cluster.brokers[broker_id]], signal.SIGKILL)
    wait_until(lambda: [sorted(partition.isr) for partition in cluster.fetch_partitions(topic)] == [[0, 1]], 'the ISR to shrink')


def start_brokers(cluster, *broker_ids):
    for broker_id in broker_ids:
        cluster.brokers[broker_id].start_process()
    wait_until(lambda: all(cluster.brokers[broker_id].is_live() for broker_id in broker_ids), 'the brokers to start')


def read_values(cluster, topic):
    return [record['value'] for record in cluster.consume_records(topic)]
