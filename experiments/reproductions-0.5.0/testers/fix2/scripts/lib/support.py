"""Extends the harness in $REPRODUCTIONS/transactions/lib with a release for each node and with consumers of five libraries."""
import os, sys, time
from pathlib import Path
sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(os.environ['REPRODUCTIONS']) / 'transactions/lib'))
from harness import IS_CONTROL, Violation, run_check, wait_until
LIBRARY_DIRECTORY = Path(__file__).resolve().parent


def restart_nodes(cluster, home, *nodes):
    """Restarts nodes one at a time on the release in the directory home."""
    import signal, urllib.request
    previous_home, cluster.home = cluster.home, Path(home)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    def is_ready(node):
        try:
            return opener.open(f'http://127.0.0.1:{9292 + (cluster.brokers + cluster.controllers).index(node)}/health/ready', timeout=2)
        except OSError:
            return False
    for node in nodes:
        cluster.stop_nodes(node, signal_number=signal.SIGTERM)
        cluster.start_nodes(node)
        wait_until(lambda: is_ready(node), f'node={node}', 90, 0.3)
    cluster.home = previous_home


def write_records(cluster, topic, records, **settings):
    """Writes each (partition, key, value), and requires its acknowledgement."""
    from confluent_kafka import Producer
    producer, errors = Producer({**cluster.client_settings, 'enable.idempotence': True, **settings}), []
    producer.list_topics(topic, timeout=20)
    for partition, key, value in records:
        producer.produce(topic, value, key, partition, on_delivery=lambda error, _: error and errors.append(error))
    if producer.flush(30) or errors:
        raise TimeoutError(f'topic={topic} errors={errors[:3]}')


def commit_offsets(cluster, group_id, offsets):
    from confluent_kafka import Consumer, TopicPartition
    consumer = Consumer({**cluster.client_settings, 'group.id': group_id})
    consumer.committed([TopicPartition(*offsets[0][:2])], 60)
    consumer.commit(offsets=[TopicPartition(*offset) for offset in offsets], asynchronous=False)
    consumer.close()


def start_consumer(cluster, library, mode, group_id, topics, partition_count=1):
    """Prints "TOPIC PARTITION OFFSET VALUE" to the log group_id. mode is assign, subscribe or static."""
    arguments = [library, mode, group_id, ','.join(topics), partition_count]
    if library.startswith('java'):
        command = cluster.create_java_command(LIBRARY_DIRECTORY / 'TopicConsumer.java', *arguments)
    elif library == 'kafkajs':
        command = ['node', LIBRARY_DIRECTORY / 'topic_consumer.js', cluster.bootstrap_servers, *arguments]
    else:
        python = os.environ['EPOCHLOG_TEST_AIOKAFKA_PYTHON'] if library == 'aiokafka' else sys.executable
        command = [python, '-u', LIBRARY_DIRECTORY / 'topic_consumer.py', cluster.bootstrap_servers, *arguments]
    return cluster.start_logged_process(f'{group_id}-errors', command, stdout=open(cluster.directory / f'{group_id}.log', 'a'))


def poll_until(get_result, timeout_s):
    """Like wait_until, but returns False after timeout_s."""
    try:
        return wait_until(get_result, 'a result', timeout_s, 0.2)
    except TimeoutError:
        return False


def run_logged_command(cluster, *arguments):
    result = cluster.run_command(*arguments, check=False)
    print(f'$ epochlog {" ".join(map(str, arguments))}: status={result.returncode}\n{result.stdout.rstrip()}')
    return result


def list_node_errors(cluster):
    return [f'{node}: {line[:300]}' for node in cluster.brokers + cluster.controllers
            for line in cluster.read_log(node).splitlines() if ' ERROR ' in line][:10] + [
            f'{node}: status={process.poll()}' for node, process in cluster.processes.items() if process.poll() is not None]
