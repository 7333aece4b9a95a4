"""Distributed Kafka Connect workers, and SCRAM authentication, for the cluster of transactions/lib/harness.py."""
import json
import os
import subprocess
import sys
import urllib.error
import urllib.request
from pathlib import Path

if not os.environ.get('REPRODUCTIONS') or not os.environ.get('KAFKA_LIBS'):
    print('ERROR: REPRODUCTIONS and KAFKA_LIBS must be set')
    sys.exit(2)
sys.path.insert(0, os.environ['REPRODUCTIONS'] + '/transactions/lib')
import harness
from harness import IS_CONTROL, Violation, run_check, wait_until

LIBRARY_DIRECTORY = Path(__file__).resolve().parent
REST_PORT = 8083
PASSWORD = 'example-password'


def create_java_login(user, prefix=''):
    return {prefix + 'security.protocol': 'SASL_PLAINTEXT', prefix + 'sasl.mechanism': 'SCRAM-SHA-512',
            prefix + 'sasl.jaas.config': f'org.apache.kafka.common.security.scram.ScramLoginModule required username="{user}" password="{PASSWORD}";'}


def create_librdkafka_login(user):
    return {'security.protocol': 'SASL_PLAINTEXT', 'sasl.mechanism': 'SCRAM-SHA-512', 'sasl.username': user, 'sasl.password': PASSWORD}


def write_properties(path, settings):
    path.write_text(''.join(f'{key}={value}\n' for key, value in settings.items()))
    return path


def start_secure_cluster(cluster, settings=None, **options):
    """cluster.admin, cluster.client_settings and cluster.run_command then use the super user."""
    from confluent_kafka.admin import AdminClient
    (cluster.directory / 'password').touch(0o600)
    (cluster.directory / 'password').write_text(PASSWORD)
    broker_settings = {'client.sasl.mechanisms': 'SCRAM-SHA-512', 'client.sasl.bootstrap.user': 'admin', 'super.users': 'User:admin',
                       'client.sasl.bootstrap.password.file': 'password', 'allow.unauthenticated': 'true', **(settings or {})}
    start_with_broker_settings(cluster, broker_settings, **options)
    cluster.client_settings.update(create_librdkafka_login('admin'))
    cluster.admin = AdminClient(cluster.client_settings)
    path = write_properties(cluster.directory / 'admin.properties', create_java_login('admin'))
    run_command = cluster.run_command
    cluster.run_command = lambda *arguments, **keywords: run_command(*arguments, '--command-config', path, **keywords)


def start_with_broker_settings(cluster, broker_settings, **options):
    start_nodes = cluster.start_nodes

    def configure_and_start_nodes(*nodes):
        for broker in cluster.brokers:
            set_node_settings(cluster, broker, broker_settings)
        cluster.start_nodes = start_nodes
        start_nodes(*nodes)
    cluster.start_nodes = configure_and_start_nodes
    cluster.start_cluster(**options)


def set_node_settings(cluster, node, settings):
    path = cluster.directory / f'{node}.properties'
    write_properties(path, {**dict(line.split('=', 1) for line in path.read_text().splitlines()), **settings})


def create_user(cluster, user):
    cluster.run_command('user', 'set-password', user, '--password-file', cluster.directory / 'password')


class ConnectCluster:
    """Workers with config/clients/connect.properties and the given settings."""

    def __init__(self, cluster, settings=None):
        self.cluster, self.settings, self.workers = cluster, settings or {}, {}
        classes = cluster.directory / 'state-classes'
        (classes / 'META-INF/services').mkdir(parents=True, exist_ok=True)
        (classes / 'META-INF/services/org.apache.kafka.connect.source.SourceConnector').write_text('Connectors$Source\n')
        (classes / 'META-INF/services/org.apache.kafka.connect.sink.SinkConnector').write_text('Connectors$Sink\n')
        libraries = os.environ['KAFKA_LIBS'] + '/*'
        subprocess.run([cluster.java + 'c', '-proc:none', '-cp', libraries, '-d', classes, LIBRARY_DIRECTORY / 'Connectors.java'], check=True)
        logging_jars = [*(cluster.home / 'lib').glob('*slf4j-api*'), *(cluster.home / 'lib').glob('*logback*')]
        self.class_path = ':'.join(map(str, [classes, *logging_jars, libraries]))

    def start_worker(self, index):
        shipped_lines = (self.cluster.home / 'config/clients/connect.properties').read_text().splitlines()
        settings = dict(line.split('=', 1) for line in shipped_lines if '=' in line and not line.startswith('#'))
        if '--kafka' in sys.argv:
            settings = {key: value for key, value in settings.items() if 'require.idempotence' not in key}
            settings.update({f'{name}.storage.replication.factor': len(self.cluster.brokers) for name in ('config', 'offset', 'status')})
        settings.update({
            'bootstrap.servers': self.cluster.bootstrap_servers, 'listeners': f'http://127.0.0.1:{REST_PORT + index}', 'group.id': 'connect',
            'config.storage.topic': 'connect-configs', 'offset.storage.topic': 'connect-offsets', 'status.storage.topic': 'connect-status',
            'key.converter': 'org.apache.kafka.connect.storage.StringConverter', 'plugin.discovery': 'service_load',
            'value.converter': 'org.apache.kafka.connect.storage.StringConverter', **self.settings})
        self.workers[index] = self.cluster.start_logged_process(f'worker-{index}', [
            self.cluster.java, '-Xmx1g', '-XX:+UseSerialGC', '-XX:TieredStopAtLevel=1', '-cp', self.class_path,
            f'-Dlogback.configurationFile={LIBRARY_DIRECTORY}/logback.xml', 'org.apache.kafka.connect.cli.ConnectDistributed',
            write_properties(self.cluster.directory / f'worker-{index}.properties', settings)])

    def start_workers(self, *indexes):
        for index in indexes:
            self.start_worker(index)
        for index in indexes:
            wait_until(lambda: self.send_request('GET', 'health', worker=index)[0] == 200, f'worker={index}', 120, 0.5)

    def send_request(self, method, path, body=None, worker=0, timeout_s=100):
        """Returns the HTTP status, or 0 without a response, and the body."""
        request = urllib.request.Request(f'http://127.0.0.1:{REST_PORT + worker}/{path}', None if body is None else json.dumps(body).encode(),
                                         {'Content-Type': 'application/json'}, method=method)
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=timeout_s) as response:
                return response.status, json.loads(response.read() or 'null')
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()[:600]
        except OSError as error:
            return 0, repr(error)

    def put_connector(self, name, kind, config):
        results = []

        def try_put():
            results.append(self.send_request('PUT', f'connectors/{name}/config', {'connector.class': f'Connectors${kind}', **config}))
            if results[-1][0] == 400:
                raise RuntimeError(f'connector={name}: {results[-1]}')
            return results[-1][0] in (200, 201)
        wait_until(try_put, f'connector={name}', 60, 0.5)

    def get_task_states(self, name, worker=0):
        status, body = self.send_request('GET', f'connectors/{name}/status', worker=worker)
        return [task['state'] for task in body['tasks']] if status == 200 else []

    def list_failed_tasks(self, worker=0):
        status, body = self.send_request('GET', 'connectors?expand=status', worker=worker)
        return [(name, task['id'], task['trace']) for name, entry in (body.items() if status == 200 else ())
                for task in entry['status']['tasks'] if task['state'] == 'FAILED']
