"""A temporary cluster of separate node processes in its own network namespace."""
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from pathlib import Path

from protocol import EARLIEST, LATEST, Connection

IS_CONTROL = '--control' in sys.argv[1:]
NAMESPACE_VARIABLE = 'EPOCHLOG_TEST_IN_NAMESPACE'
START_TIME = time.monotonic()
HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
BUCKET_ENVIRONMENT = {'AWS_ACCESS_KEY_ID': 'GK' + '0' * 24, 'AWS_SECRET_ACCESS_KEY': '0' * 64, 'AWS_EC2_METADATA_DISABLED': 'true'}
DEFAULT_SETTINGS = {'storage.cache.bytes': 64 << 20, 'storage.checkpoint.interval.bytes': 16 << 20, 'group.offsets.partitions': 4}


class SetupError(Exception):
    """A precondition of the check was not reached."""


def log_message(message):
    print(f'[{time.monotonic() - START_TIME:6.1f}] {message}', flush=True)


def require_condition(condition, message):
    if not condition:
        raise SetupError(message)


def wait_until(get_result, description, timeout_s=60, interval_s=0.2):
    """Returns the first true result of get_result. After timeout_s, raises SetupError, or returns None if description is None."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := get_result():
            return result
        time.sleep(interval_s)
    require_condition(description is None, f'timeout after timeout_s={timeout_s} while waiting for {description}')


def has_init_command(home):
    """Returns whether the release in home is 0.4.0 or later."""
    return any((home / 'lib').glob('epochlog-tiering-*.jar'))


class Node:
    """Each node has its own group ID, by which nftables recognizes the connections that it opens."""

    def __init__(self, cluster, node_id):
        self.cluster, self.node_id, self.process, self.is_broker = cluster, node_id, None, node_id < 1000
        index = node_id if self.is_broker else node_id - 950
        self.kafka_port, self.peer_port, self.metrics_port = (19000 + 100 * kind + index for kind in range(3))
        self.home, self.settings, self.environment = cluster.home, {}, dict(BUCKET_ENVIRONMENT)
        self.data_directory = cluster.directory / f'data-{node_id}'
        self.log_path = cluster.directory / f'node-{node_id}.log'
        self.config_path = cluster.directory / f'node-{node_id}.properties'
        self.proof_directory = cluster.proof_directory / str(node_id)

    def write_config(self):
        settings = {'node.id': self.node_id, 'node.role': 'broker' if self.is_broker else 'controller',
                    'data.directory': self.data_directory, 'kafka.port': self.kafka_port, 'peer.port': self.peer_port,
                    'metrics.port': self.metrics_port, 'machine': f'machine-{self.node_id}',
                    'controllers': ','.join(f'{node.node_id}@127.0.0.1:{node.peer_port}' for node in self.cluster.controllers),
                    **self.cluster.settings, **self.settings}
        if has_init_command(self.home):
            settings['proof.directory'] = self.proof_directory
        else:
            settings = {key: value for key, value in settings.items() if not key.startswith(('object.store.', 'shard.'))}
        self.config_path.write_text(''.join(f'{key}={value}\n' for key, value in settings.items()))

    def start_process(self):
        self.write_config()
        environment = {**os.environ, **self.environment, 'EPOCHLOG_JVM_OPTIONS': '-XX:TieredStopAtLevel=1 -Xmx768m'}
        with open(self.log_path, 'a') as log:
            self.process = subprocess.Popen([self.home / 'bin/epochlog', 'server', '--config', self.config_path], stdin=subprocess.DEVNULL,
                                            stdout=log, stderr=log, env=environment, group=self.peer_port)
        self.cluster.processes.append(self.process)

    def stop_process(self, signal_number=signal.SIGKILL):
        process, self.process = self.process, None
        if process:
            if process.poll() is not None:
                self.cluster.unexpected_exits.append(f'node {self.node_id} exited with status={process.returncode}')
            process.send_signal(signal_number)
            process.send_signal(signal.SIGCONT)
            process.wait()

    def fetch_page(self, path):
        try:
            return HTTP_CLIENT.open(f'http://127.0.0.1:{self.metrics_port}{path}', timeout=3).read().decode()
        except OSError:
            return None

    def is_ready(self):
        return self.fetch_page('/health/ready') is not None

    def is_live(self):
        return self.fetch_page('/health/live') is not None

    def get_metric(self, name):
        lines = (self.fetch_page('/metrics') or '').splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith((f'epochlog_{name} ', f'epochlog_{name}{{')))

    def read_log(self):
        return self.log_path.read_text(errors='replace')

    def call_api(self, api, *values, timeout_s=5):
        connection = Connection(self.kafka_port, timeout_s)
        try:
            return connection.send_request(api, *values).read_response()
        finally:
            connection.reader.close()
            connection.socket.close()


class Cluster:
    def __init__(self, directory):
        self.home = self.current_home = Path(os.environ['EPOCHLOG_HOME']).resolve()
        self.directory = Path(directory)
        self.proof_directory = Path(tempfile.mkdtemp(prefix='epochlog-proofs-', dir='/dev/shm'))
        self.settings, self.command_options, self.client_settings = dict(DEFAULT_SETTINGS), [], {}
        self.processes, self.unexpected_exits, self.brokers, self.controllers = [], [], [], []

    def list_nodes(self):
        return self.controllers + self.brokers

    def get_broker(self, node_id):
        return next(broker for broker in self.brokers if broker.node_id == node_id)

    def start_cluster(self, broker_count=3, controller_count=3):
        self.brokers = self.brokers or [Node(self, node_id) for node_id in range(broker_count)]
        self.controllers = self.controllers or [Node(self, 1000 + index) for index in range(controller_count)]
        for node in self.list_nodes():
            node.start_process()
        if has_init_command(self.home):
            self.run_program([self.home / 'bin/epochlog', 'cluster', 'init', '--config', self.controllers[0].config_path, '--timeout', '120s'], quiet=True)
        wait_until(lambda: all(node.is_ready() for node in self.list_nodes()), 'all nodes to be ready', 120)
        log_message('the cluster is running')

    def start_bucket(self):
        directory = self.directory / 'bucket'
        directory.mkdir()
        (directory / 'garage.toml').write_text(
            f'metadata_dir = "{directory}/metadata"\ndata_dir = "{directory}/objects"\nreplication_factor = 1\ncompression_level = "none"\n'
            f'rpc_bind_addr = "127.0.0.1:19301"\nrpc_public_addr = "127.0.0.1:19301"\nrpc_secret = "{"0" * 64}"\n'
            '[s3_api]\ns3_region = "us-east-1"\napi_bind_addr = "127.0.0.1:19300"\n')
        garage = [os.environ['EPOCHLOG_TEST_GARAGE'], '-c', directory / 'garage.toml']
        self.bucket_process = self.start_process([*garage, 'server'], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

        def run_garage(*arguments, check=True):
            return self.run_program([*garage, *arguments], check=check, quiet=True)
        wait_until(lambda: run_garage('status', check=False).returncode == 0, 'the S3 server to start')
        run_garage('layout', 'assign', '--zone', 'test', '--capacity', '10G', run_garage('node', 'id', '--quiet').stdout.split('@')[0])
        run_garage('layout', 'apply', '--version', '1')
        run_garage('key', 'import', '--yes', BUCKET_ENVIRONMENT['AWS_ACCESS_KEY_ID'], BUCKET_ENVIRONMENT['AWS_SECRET_ACCESS_KEY'])
        run_garage('bucket', 'create', 'records')
        run_garage('bucket', 'allow', '--read', '--write', 'records', '--key', BUCKET_ENVIRONMENT['AWS_ACCESS_KEY_ID'])
        self.settings.update({'object.store.bucket': 'records', 'object.store.region': 'us-east-1', 'object.store.endpoint': 'http://127.0.0.1:19300',
                              'object.store.object.bytes': 65536, 'object.store.upload.delay.ms': 2000})

    def start_process(self, arguments, **options):
        self.processes.append(subprocess.Popen([str(argument) for argument in arguments], **options))
        return self.processes[-1]

    def run_program(self, arguments, input_text='', check=True, quiet=False, timeout_s=170, **options):
        arguments = [str(argument) for argument in arguments]
        result = subprocess.run(arguments, input=input_text, capture_output=True, text=True, errors='replace', timeout=timeout_s, **options)
        command = ' '.join(arguments[1:]).split(' --bootstrap-server')[0].replace(f'{self.directory}/', '')[:160]
        output = (result.stdout[-1200:] + result.stderr[-900:]).strip().replace('\n', '\n         | ')
        if not quiet:
            log_message(f'{command}: exit code {result.returncode}\n         | {output}')
        require_condition(not check or result.returncode == 0, f'"{command}" returned exit code {result.returncode}: {output[-400:]!r}')
        return result

    def get_bootstrap_servers(self):
        return ','.join(f'127.0.0.1:{broker.kafka_port}' for broker in self.brokers)

    def build_command(self, *arguments, servers=None, home=None):
        return [(home or self.home) / 'bin/epochlog', *arguments, '--bootstrap-server', servers or self.get_bootstrap_servers(), *self.command_options]

    def run_command(self, *arguments, servers=None, home=None, **options):
        return self.run_program(self.build_command(*arguments, servers=servers, home=home), **options)

    def run_java(self, source_path, *arguments):
        """Runs a Java source file with the release's Kafka clients, and returns its output. Its first argument is the bootstrap servers."""
        java = Path(self.run_program([self.home / 'bin/find-jdk'], quiet=True).stdout.strip()) / 'bin/java'
        output = self.run_program([java, '-XX:TieredStopAtLevel=1', '-cp', f'{self.home}/lib/*', f'-Dlogback.configurationFile={source_path.parent}/logback.xml',
                                   source_path, self.get_bootstrap_servers(), *arguments], quiet=True).stdout.strip()
        log_message(f'{source_path.stem} {list(arguments)}: {output}')
        return output

    def query_json(self, *arguments):
        result = self.run_command(*arguments, '--json', check=False, quiet=True)
        require_condition(result.stdout, f'{arguments} printed no JSON: {result.stderr!r}')
        return json.loads(result.stdout)

    def wait_until_healthy(self, timeout_s=90):
        self.run_command('cluster', 'health', '--wait', f'{timeout_s}s', quiet=True, timeout_s=timeout_s + 60)

    def create_topic(self, topic, partition_count=1, *settings):
        self.run_command('topic', 'create', topic, '--partitions', partition_count, *(f'--config={setting}' for setting in settings), quiet=True)

    def produce_values(self, topic, values, *arguments):
        self.run_command('produce', topic, *arguments, input_text=''.join(f'{value}\n' for value in values), quiet=True)

    def consume_records(self, topic, *arguments):
        output = self.run_command('consume', topic, '--from-beginning', '--until-end', '--json', *arguments, quiet=True).stdout
        return [json.loads(line) for line in output.splitlines()]

    def fetch_partitions(self, topic):
        """Returns the partitions of topic from the first running broker that answers."""
        for broker in self.brokers:
            try:
                if broker.process:
                    return broker.call_api('Metadata', [topic], 0, timeout_s=2).partitions
            except OSError:
                pass
        return []

    def find_leader(self, topic, index=0):
        def find_running_leader():
            leader_ids = [partition.leader for partition in self.fetch_partitions(topic) if partition.index == index]
            return next((broker for broker in self.brokers if broker.node_id in leader_ids and broker.process), None)
        return wait_until(find_running_leader, f'a leader of {topic}-{index}')

    def fetch_offset(self, topic, timestamp, index=0):
        def list_offset():
            try:
                partition = self.find_leader(topic, index).call_api('ListOffsets', -1, 0, [(topic, [(index, -1, timestamp)])]).partitions[0]
                return partition.error == 0 and partition
            except OSError:
                return None
        return wait_until(list_offset, f'the offset of {topic}-{index} for timestamp={timestamp}').offset

    def fetch_range(self, topic, index=0):
        return self.fetch_offset(topic, EARLIEST, index), self.fetch_offset(topic, LATEST, index)

    def delete_records(self, topic, offset, index=0):
        """Returns the error code of DeleteRecords."""
        return self.find_leader(topic, index).call_api('DeleteRecords', [(topic, [(index, offset)])], 10000, timeout_s=15).partitions[0].error

    def fetch_committed_offsets(self, group, topic, partition_count=1):
        def ask_brokers():
            for broker in self.brokers:
                try:
                    response = broker.call_api('OffsetFetch', group, [(topic, list(range(partition_count)))])
                    if response.error == 0 and not any(partition.error for partition in response.partitions):
                        return [partition.offset for partition in response.partitions]
                except OSError:
                    pass
        return wait_until(ask_brokers, f'the offsets of group={group}')

    def stop_nodes(self, nodes, signal_number=signal.SIGTERM):
        for node in nodes:
            if node.process:
                node.process.send_signal(signal_number)
        for node in nodes:
            if node.process:
                node.process.wait()
                node.process = None

    def back_up_brokers(self, name):
        """Follows "Back up" in docs/operating/backup.md."""
        self.wait_until_healthy()
        self.stop_nodes(self.brokers)
        for broker in self.brokers:
            self.run_program(['tar', '--sparse', '-czf', self.directory / f'{name}-{broker.node_id}.tar.gz', '-C', self.directory, broker.data_directory.name], quiet=True)
            broker.start_process()
        self.wait_until_healthy()
        log_message(f'created the backup "{name}"')

    def unpack_backup(self, name, broker):
        shutil.rmtree(broker.data_directory)
        self.run_program(['tar', '-xzf', self.directory / f'{name}-{broker.node_id}.tar.gz', '-C', self.directory], quiet=True)

    def recover_controllers(self):
        """Empties the controllers' directories, runs `cluster recover` and starts the controllers."""
        self.stop_nodes(self.controllers, signal.SIGKILL)
        for controller in self.controllers:
            shutil.rmtree(controller.data_directory, ignore_errors=True)
            controller.write_config()
        wait_until(lambda: all(broker.is_live() for broker in self.brokers if broker.process), 'the brokers to start')
        brokers = ','.join(f'{broker.node_id}@127.0.0.1:{broker.peer_port}' for broker in self.brokers)
        command = [self.home / 'bin/epochlog', 'cluster', 'recover', '--config', self.controllers[0].config_path, '--brokers', brokers]
        wait_until(lambda: self.run_program(command, check=False).returncode == 0, 'cluster recover to succeed', 60, 2)
        for controller in self.controllers:
            controller.start_process()

    def restore_cluster(self, name):
        """Follows "Restore the cluster" in docs/operating/backup.md."""
        self.stop_nodes(self.list_nodes(), signal.SIGKILL)
        for broker in self.brokers:
            self.unpack_backup(name, broker)
            broker.start_process()
        self.recover_controllers()
        log_message(f'restored the backup "{name}"')

    def resolve_bucket_conflicts(self, *options):
        """Follows the advice of `cluster health` if a leader waits for a choice between its log and the bucket. Returns whether one did."""
        def find_health():
            result = self.run_command('cluster', 'health', check=False, quiet=True)
            return (result.returncode in (0, 3) or 'waits for a choice' in result.stdout) and result.stdout
        if 'waits for a choice' in wait_until(find_health, 'a leader or a conflict', 90, 1):
            self.run_command('broker', 'declare-stopped', *(broker.node_id for broker in self.brokers))
            self.run_command('partition', 'force-election', '--all', '--accept-data-loss', *options)
            return True
        return False

    def install_rules(self, rules):
        """Replaces the packet filter. `ct mark PEER_PORT` matches the connections that a node has opened."""
        marks = [f'ct state new meta skgid {node.peer_port} ct mark set {node.peer_port}' for node in self.list_nodes()]
        self.run_program(['nft', '-f', '-'], quiet=True, input_text='\n'.join([
            'table ip faults', 'delete table ip faults', 'table ip faults {', 'chain marks { type filter hook output priority 0;', *marks, '}',
            'chain drops { type filter hook input priority 0;', *rules, '}', '}', '']))

    def isolate_nodes(self, nodes):
        """Drops the packets between nodes and all other nodes. Call it with an empty list before the nodes start."""
        self.install_rules([rule for node in nodes for rule in (
            f'ct mark {node.peer_port} meta l4proto tcp drop', f'tcp dport {node.peer_port} drop', f'tcp sport {node.peer_port} drop')])

    def delete_cluster(self):
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()
        if log_directory := os.environ.get('LOG_DIRECTORY'):
            os.makedirs(log_directory, exist_ok=True)
            for path in self.directory.glob('*.log'):
                shutil.copy(path, log_directory)
        shutil.rmtree(self.proof_directory, ignore_errors=True)
        shutil.rmtree(self.directory, ignore_errors=True)


def run_check(check_function, python_variable=None):
    """Runs check_function(cluster), which returns (passed, message), and exits with 0 (PASS), 1 (FAIL) or 2 (ERROR)."""
    for variable in filter(None, ('EPOCHLOG_HOME', python_variable)):
        if variable not in os.environ:
            print(f'ERROR: {variable} is not set')
            sys.exit(2)
    if NAMESPACE_VARIABLE not in os.environ:
        if subprocess.run(['unshare', '--net', '--mount', 'true']).returncode != 0:
            print('ERROR: cannot create a network and a mount namespace')
            sys.exit(2)
        python = os.environ[python_variable] if python_variable else sys.executable
        os.execvpe('unshare', ['unshare', '--net', '--mount', python, '-B', *sys.argv], {**os.environ, NAMESPACE_VARIABLE: '1'})
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cluster = Cluster(tempfile.mkdtemp())
    try:
        subprocess.run(['ip', 'link', 'set', 'lo', 'up'], check=True)
        passed, message = check_function(cluster)
        exit_code, last_line = (0, f'PASS: {message}') if passed else (1, f'FAIL: {message}')
    except (Exception, KeyboardInterrupt) as error:
        traceback.print_exc()
        exit_code, last_line = 2, f'ERROR: {error!r}'
    finally:
        cluster.delete_cluster()
    print(last_line, flush=True)
    os._exit(exit_code)
