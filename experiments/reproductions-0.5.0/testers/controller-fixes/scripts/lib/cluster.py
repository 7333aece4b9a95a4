"""A temporary cluster whose nodes are child processes, and the entry point of the scripts."""
import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from pathlib import Path

import bucket
from protocol import EARLIEST, EARLIEST_LOCAL, LATEST, Connection, encode_batch, fetch_version_12, split_batches

KAFKA_PORT, PEER_PORT, METRICS_PORT, FIRST_CONTROLLER = 19000, 19100, 19200, 20
SMALL_OBJECTS = {'object.store.object.bytes': 65536, 'object.store.upload.delay.ms': 1000}
TIERED = {'remote.storage.enable': 'true'}


class SetupError(Exception):
    """A precondition of the test was not reached."""


class Violation(Exception):
    """The product's behavior differs from the documented behavior."""


def assert_true(condition, message, exception_type=Violation):
    if not condition:
        raise exception_type(message)


def wait_until(get_result, description, timeout_s=60, exception_type=SetupError):
    """Returns the first true result of get_result. A connection error counts as a false result."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        try:
            if result := get_result():
                return result
        except OSError:
            pass
        time.sleep(0.05)
    raise exception_type(f'timeout after {timeout_s} s while waiting for {description}')


def run_command(*arguments):
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True, text=True)
    assert_true(result.returncode == 0, f'{arguments} exited with {result.returncode}: {result.stderr.strip()}', SetupError)
    return result.stdout


class Cluster:
    def __init__(self, directory):
        self.directory, self.processes, self.cleanups, self.configs = Path(directory), {}, [], {}
        self.executable = Path(os.environ['EPOCHLOG_HOME']).resolve() / 'bin/epochlog'
        self.bucket, self.brokers, self.controllers, self.environments = None, (), (), {}
        self.executables = {}

    def get_data_directory(self, node, disk_index=0):
        return self.directory / f'disk-{node}-{disk_index}' / 'data'

    def start_bucket(self):
        self.bucket = bucket.Bucket(self.directory / 'bucket')
        self.cleanups.append(self.bucket.close)

    def mount_tmpfs(self, path, size='64m'):
        path.mkdir(parents=True, exist_ok=True)
        run_command('mount', '-t', 'tmpfs', '-o', f'size={size},mode=700', 'tmpfs', path)
        self.cleanups.append(lambda: subprocess.run(['umount', '--lazy', path], capture_output=True))

    def start_cluster(self, settings=None, broker_count=3, controller_count=1, disk_count=1):
        self.brokers, self.controllers = tuple(range(broker_count)), tuple(range(FIRST_CONTROLLER, FIRST_CONTROLLER + controller_count))
        self.mount_tmpfs(self.directory / 'proofs')
        for node in (*self.brokers, *self.controllers):
            is_broker = node in self.brokers
            self.update_config(node, {
                'node.id': node, 'node.role': 'broker' if is_broker else 'controller', 'machine': f'machine-{node}',
                'data.directory': ','.join(str(self.get_data_directory(node, index)) for index in range(disk_count if is_broker else 1)),
                'controllers': ','.join(f'{voter}@127.0.0.1:{PEER_PORT + voter}' for voter in self.controllers),
                'proof.directory': self.directory / 'proofs' / str(node), 'kafka.port': KAFKA_PORT + node, 'peer.port': PEER_PORT + node,
                'metrics.port': METRICS_PORT + node, 'storage.cache.bytes': 64 << 20, 'storage.checkpoint.interval.bytes': 16 << 20,
                'group.offsets.partitions': 3,
                **(bucket.SETTINGS if self.bucket else {}), **(settings or {})})
        self.start_nodes(*self.controllers, *self.brokers)
        run_command(self.executable, 'cluster', 'init', '--config', self.directory / f'{FIRST_CONTROLLER}.properties')
        wait_until(lambda: all('is serving' in self.read_log(node) for node in self.brokers), 'the start of the cluster', 90)

    def update_config(self, node, settings):
        self.configs[node] = {**self.configs.get(node, {}), **settings}
        (self.directory / f'{node}.properties').write_text(''.join(f'{key}={value}\n' for key, value in self.configs[node].items()))

    def start_nodes(self, *nodes):
        for node in nodes:
            with open(self.directory / f'{node}.log', 'a') as log:
                self.processes[node] = subprocess.Popen(
                    [self.executables.get(node, self.executable), 'server', '--config', self.directory / f'{node}.properties'],
                    stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd=self.directory,
                    env={**os.environ, **bucket.ENVIRONMENT, **self.environments.get(node, {}),
                         'EPOCHLOG_JVM_OPTIONS': f'-Djava.io.tmpdir={self.directory} -XX:TieredStopAtLevel=1'})

    def stop_nodes(self, *nodes, signal_number=signal.SIGKILL):
        for node in nodes:
            self.processes[node].send_signal(signal_number)
        for node in nodes:
            self.processes[node].wait(60)

    def read_log(self, node):
        return (self.directory / f'{node}.log').read_text(errors='replace')

    def get_metric(self, node, name):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        text = opener.open(f'http://127.0.0.1:{METRICS_PORT + node}/metrics', timeout=5).read().decode()
        match = re.search(rf'^epochlog_{name}(?:{{.*}})? (\S+)$', text, re.MULTILINE)
        if not match:
            raise OSError(f'node {node} has no metric {name}')
        return float(match.group(1))

    def list_running_brokers(self):
        return [node for node in self.brokers if self.processes[node].poll() is None]

    def run_cli(self, *arguments, timeout_s=170):
        servers = ','.join(f'127.0.0.1:{KAFKA_PORT + node}' for node in self.list_running_brokers())
        return subprocess.run([self.executable, *map(str, arguments), '--bootstrap-server', servers], stdin=subprocess.DEVNULL,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=timeout_s)

    def check_cli(self, *arguments):
        result = self.run_cli(*arguments)
        assert_true(result.returncode == 0, f'{arguments} exited with {result.returncode}: {result.stdout.strip()}', SetupError)
        return result.stdout

    def call_api(self, node, api, *values, timeout_s=10):
        connection = Connection(KAFKA_PORT + node, timeout_s)
        try:
            return connection.send_request(api, *values).read_response()
        finally:
            connection.close()

    def call_any_broker(self, api, *values, timeout_s=10):
        for node in self.list_running_brokers():
            try:
                return self.call_api(node, api, *values, timeout_s=timeout_s)
            except OSError:
                pass
        raise ConnectionError(f'no broker answers api={api}')

    def create_topic(self, topic, assignments=((0, 1, 2),), settings=None):
        """Retries INVALID_CONFIG, which a tiered topic gets until a broker has reached the bucket."""
        config, results = [(key, str(value)) for key, value in (settings or {}).items()], []

        def send_creation():
            results.append(self.call_any_broker('CreateTopics', [(topic, -1, -1, list(enumerate(assignments)), config)], 10000, 0).topics[0])
            return results[-1].error == 0
        try:
            wait_until(send_creation, f'the creation of topic={topic}', 20)
        except SetupError as error:
            raise SetupError(f'{error}: {results[-1:]}') from None
        self.wait_for_leader(topic, assignments[0][0])

    def alter_topic(self, topic, settings):
        """A value of None deletes the key."""
        changes = [(key, int(value is None), None if value is None else str(value)) for key, value in settings.items()]
        wait_until(lambda: self.call_any_broker('IncrementalAlterConfigs', [(2, topic, changes)], 0).topics[0].error == 0,
                   f'settings={settings} of topic={topic}', 30)

    def describe_partition(self, topic, index=0):
        partitions = self.call_any_broker('Metadata', [topic], 0, timeout_s=2).partitions
        if index >= len(partitions):
            raise ConnectionError(f'the metadata lacks topic={topic} index={index}')
        return partitions[index]

    def get_leader(self, topic, index=0):
        leader = self.describe_partition(topic, index).leader
        if leader < 0:
            raise ConnectionError(f'topic={topic} index={index} has no leader')
        return leader

    def wait_for_leader(self, topic, leader=None, isr_size=3, timeout_s=60, exception_type=SetupError, index=0):
        def get_partition():
            partition = self.describe_partition(topic, index)
            return (partition.leader >= 0 and leader in (None, partition.leader) and len(partition.isr) >= isr_size
                    and self.list_offset(topic, LATEST, index).error == 0 and partition)
        return wait_until(get_partition, f'leader={leader} and isr_size={isr_size} of topic={topic}', timeout_s, exception_type)

    def list_offset(self, topic, timestamp, index=0, isolation=0):
        return self.call_api(self.get_leader(topic, index), 'ListOffsets', -1, isolation, [(topic, [(index, -1, timestamp)])]).partitions[0]

    def get_offset(self, topic, timestamp, index=0, isolation=0, timeout_s=30):
        return wait_until(lambda: (result := self.list_offset(topic, timestamp, index, isolation)).error == 0 and result,
                          f'ListOffsets of topic={topic} with timestamp={timestamp}', timeout_s).offset

    def wait_for_local_start(self, topic, offset, index=0, timeout_s=60):
        wait_until(lambda: self.list_offset(topic, EARLIEST_LOCAL, index).offset >= offset, f'a local start of {offset}', timeout_s)

    def fetch_partition(self, topic, offset, index=0, max_bytes=1 << 20, isolation=0, max_wait_ms=500, last_fetched_epoch=-1):
        with contextlib.closing(Connection(KAFKA_PORT + self.get_leader(topic, index))) as connection:
            return fetch_version_12(connection, topic, index, offset, max_bytes, isolation, max_wait_ms, last_fetched_epoch)

    def delete_records(self, topic, offset, index=0):
        return self.call_api(self.get_leader(topic, index), 'DeleteRecords', [(topic, [(index, offset)])], 8000).partitions[0]

    def read_batches(self, topic, offset=None, end_offset=None, index=0, timeout_s=30):
        """Reads like a consumer. Raises Violation after timeout_s without progress."""
        offset = self.get_offset(topic, EARLIEST, index) if offset is None else offset
        end_offset, batches, errors = self.get_offset(topic, LATEST, index) if end_offset is None else end_offset, [], [None]

        def fetch_batches():
            result = self.fetch_partition(topic, offset, index)
            errors[0] = result.error
            return split_batches(result.records)
        while offset < end_offset:
            try:
                batches += wait_until(fetch_batches, f'a Fetch of topic={topic} at offset={offset}', timeout_s, Violation)
            except Violation as violation:
                raise Violation(f'{violation}; last error code={errors[0]}') from None
            offset = batches[-1].end_offset
        return batches


UNKNOWN_TOPIC_OR_PARTITION, LEADER_NOT_AVAILABLE, NOT_LEADER_OR_FOLLOWER = 3, 5, 6
RETRIABLE_ERRORS = {3, 5, 6, 7, 14, 15, 16, 19, 20, 51, 56, 74, 75, 78, 100}


class Producer:
    """An idempotent or transactional producer of one partition, which retries each request unchanged."""

    def __init__(self, cluster, topic, index=0, transactional_id=None, timeout_s=60):
        self.cluster, self.topic, self.index, self.transactional_id, self.timeout_s = cluster, topic, index, transactional_id, timeout_s
        self.sequence, self.is_in_transaction, self.contents_by_offset, self.connection = 0, False, {}, None
        response = self.call_coordinator('InitProducerId', 900_000)
        assert_true(response.error == 0, f'InitProducerId returned {response}', SetupError)
        self.producer_id, self.epoch = response.producer_id, response.epoch

    def call_coordinator(self, api, *values):
        def send_request():
            if self.transactional_id is None:
                response = self.cluster.call_any_broker(api, None, *values)
            else:
                coordinator = self.cluster.call_any_broker('FindCoordinator', self.transactional_id, 1, timeout_s=2)
                if coordinator.error:
                    return None
                response = self.cluster.call_api(coordinator.node_id, api, self.transactional_id, *values)
            response = response.partitions[0] if response.partitions else response
            return response.error not in RETRIABLE_ERRORS and response
        return wait_until(send_request, f'a response to api={api}', self.timeout_s)

    def encode_records(self, records, padding_bytes=0):
        return encode_batch(self.producer_id, self.epoch, self.sequence, records, padding_bytes, self.transactional_id is not None)

    def send_batch(self, batch):
        """Keeps the connection until it fails or its broker refuses as not the leader."""
        connection, self.connection = self.connection or Connection(KAFKA_PORT + self.cluster.get_leader(self.topic, self.index)), None
        connection.send_request('Produce', self.transactional_id, -1, 5000, [(self.topic, [(self.index, batch)])])
        result = connection.read_response().partitions[0]
        if result.error not in (UNKNOWN_TOPIC_OR_PARTITION, LEADER_NOT_AVAILABLE, NOT_LEADER_OR_FOLLOWER):
            self.connection = connection
        return result

    def append_records(self, records, padding_bytes=0):
        """Returns the base offset. records is a list of (timestamp_ms, key, value)."""
        if self.transactional_id is not None and not self.is_in_transaction:
            result = self.call_coordinator('AddPartitionsToTxn', self.producer_id, self.epoch, [(self.topic, [self.index])])
            assert_true(result.error == 0, f'AddPartitionsToTxn returned {result}', SetupError)
            self.is_in_transaction = True
        batch = self.encode_records(records, padding_bytes)
        result = wait_until(lambda: (result := self.send_batch(batch)).error not in RETRIABLE_ERRORS and result,
                            f'an acknowledgement from topic={self.topic} index={self.index}', self.timeout_s)
        assert_true(result.error == 0, f'Produce of sequence={self.sequence} returned {result}', SetupError)
        self.sequence += len(records)
        self.contents_by_offset[result.offset] = batch[16:]
        return result.offset

    def append_batches(self, batch_count, size_bytes):
        """Appends batches of one record, and returns their offsets."""
        return [self.append_records([(int(time.time() * 1000), b'key', b'%d:%d:' % (self.producer_id, self.sequence))], size_bytes)
                for _ in range(batch_count)]

    def end_transaction(self, is_commit):
        result = self.call_coordinator('EndTxn', self.producer_id, self.epoch, int(is_commit))
        assert_true(result.error == 0, f'EndTxn returned {result}', SetupError)
        self.is_in_transaction = False


def run_script(run_test):
    """Runs run_test(cluster, is_control) in new network and mount namespaces, and prints the result."""
    if not os.environ.get('EPOCHLOG_TEST_IN_NAMESPACE'):
        prefix = ['unshare', '--net', '--mount'] + (['--map-root-user'] if os.geteuid() else [])
        if subprocess.run([*prefix, 'true']).returncode:
            print('ERROR: cannot create namespaces')
            sys.exit(2)
        python = os.environ.get('EPOCHLOG_TEST_PYTHON', sys.executable)
        os.execvpe('unshare', [*prefix, python, '-B', *sys.argv], {**os.environ, 'EPOCHLOG_TEST_IN_NAMESPACE': '1'})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    sys.stdout.reconfigure(line_buffering=True)
    directory, cluster = tempfile.mkdtemp(), None
    try:
        run_command('ip', 'link', 'set', 'lo', 'up')
        cluster = Cluster(directory)
        exit_code, line = 0, f'PASS: {run_test(cluster, "--control" in sys.argv)}'
    except Violation as violation:
        exit_code, line = 1, f'FAIL: {violation}'
    except Exception as error:
        traceback.print_exc()
        exit_code, line = 2, f'ERROR: {error}'
    finally:
        if cluster:
            cluster.stop_nodes(*cluster.processes)
            for cleanup in reversed(cluster.cleanups):
                cleanup()
        if log_directory := os.environ.get('EPOCHLOG_TEST_LOG_DIRECTORY'):
            os.makedirs(log_directory, exist_ok=True)
            for path in Path(directory).glob('*.log'):
                shutil.copy(path, log_directory)
        shutil.rmtree(directory, ignore_errors=True)
    print(line)
    os._exit(exit_code)
