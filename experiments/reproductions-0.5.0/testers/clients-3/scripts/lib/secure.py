"""A cluster with SCRAM-SHA-512 over plaintext, and a protocol client that authenticates."""
import base64, hashlib, hmac, threading
from transactions import *
import protocol
from protocol import Connection, encode_batch

protocol.APIS.update({'SaslHandshake': (17, 1, 's', 'error:h'), 'SaslAuthenticate': (36, 1, 'y', 'error:h s token:y')})
PASSWORD = 'example-password'


def write_settings(cluster, user, password=PASSWORD):
    (cluster.directory / f'{user}.properties').write_text(
        'security.protocol=SASL_PLAINTEXT\nsasl.mechanism=SCRAM-SHA-512\n'
        f'sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required username="{user}" password="{password}";\n')


def write_password(cluster, password):
    path = cluster.directory / f'{password}.password'
    path.write_text(password)
    path.chmod(0o600)
    return path


def start_secure_cluster(cluster, shard_count=1, controller_count=1, **settings):
    cluster.isolate_nodes([])
    cluster.settings.update({'allow.unauthenticated': 'true', 'client.sasl.mechanisms': 'SCRAM-SHA-512', 'client.sasl.bootstrap.user': 'admin', 'super.users': 'User:admin',
                             'client.sasl.bootstrap.password.file': write_password(cluster, PASSWORD), **settings})
    cluster.brokers = [Node(cluster, node_id) for node_id in range(3)]
    cluster.controllers = [Node(cluster, 1000 + index) for index in range(controller_count)]
    cluster.isolate_nodes([])
    for broker in cluster.brokers if shard_count > 1 else []:
        broker.settings['shard.count'] = shard_count
    for broker in cluster.brokers if '--rack' in sys.argv else []:
        broker.settings['rack'] = f'rack-{broker.node_id}'
    write_settings(cluster, 'admin')
    cluster.start_cluster()


def run_as(cluster, user, *arguments, **options):
    return cluster.run_command(*arguments, '--command-config', cluster.directory / f'{user}.properties', **options)


def create_user(cluster, user, *acl_arguments):
    write_settings(cluster, user)
    run_as(cluster, 'admin', 'user', 'set-password', user, '--password-file', write_password(cluster, PASSWORD), quiet=True)
    if acl_arguments:
        run_as(cluster, 'admin', 'acl', 'add', user, *acl_arguments, quiet=True)


def build_settings(cluster, user):
    return {'bootstrap.servers': cluster.get_bootstrap_servers(), 'security.protocol': 'SASL_PLAINTEXT', 'sasl.mechanism': 'SCRAM-SHA-512', 'sasl.username': user, 'sasl.password': PASSWORD, 'log_level': 0}


def call_api(connection, api, *values):
    return connection.send_request(api, *values).read_response()


def open_connection(broker, user, password=PASSWORD, timeout_s=5):
    connection = Connection(broker.kafka_port, timeout_s)
    call_api(connection, 'SaslHandshake', 'SCRAM-SHA-512')
    first = f'n={user},r={os.urandom(8).hex()}'
    response = call_api(connection, 'SaslAuthenticate', f'n,,{first}'.encode())
    if not response.error:
        challenge = response.token.decode()
        fields = dict(field.split('=', 1) for field in challenge.split(','))
        salted = hashlib.pbkdf2_hmac('sha512', password.encode(), base64.b64decode(fields['s']), int(fields['i']))
        key, final = hmac.digest(salted, b'Client Key', 'sha512'), f'c=biws,r={fields["r"]}'
        signature = hmac.digest(hashlib.sha512(key).digest(), f'{first},{challenge},{final}'.encode(), 'sha512')
        response = call_api(connection, 'SaslAuthenticate', f'{final},p={base64.b64encode(bytes(a ^ b for a, b in zip(key, signature))).decode()}'.encode())
    if response.error:
        raise PermissionError(f'user={user} error={response.error}')
    return connection


def close_connection(connection):
    connection.reader.close()
    connection.socket.close()


def set_quota(cluster, *rates):
    cluster.run_java(Path(__file__).resolve().parent / 'SetQuota.java', *rates)


def start_quota_cluster(cluster, quota):
    """Broker 0 leads the topic events, and broker 1 the topic warm-up."""
    from confluent_kafka.admin import AdminClient, NewTopic
    cluster.start_cluster(controller_count=1)
    admin = AdminClient({'bootstrap.servers': cluster.get_bootstrap_servers(), 'log_level': 0})
    for future in admin.create_topics([NewTopic('events', 2, replica_assignment=[[0, 1, 2]] * 2), NewTopic('warm-up', 1, replica_assignment=[[1, 2, 0]])]).values():
        future.result()
    set_quota(cluster, f'producer_byte_rate={quota}')


def start_paced_producer(cluster, *arguments):
    """Returns a function that starts the load of PacedProducer.java, and one that returns [success_count, failure_count, max_latency_ms] for each 5 s."""
    directory = Path(__file__).resolve().parent
    process = cluster.start_process(['java', '-Xmx300m', '-XX:TieredStopAtLevel=1', '-cp', f'{cluster.home}/lib/*', f'-Dlogback.configurationFile={directory}/logback.xml', directory / 'PacedProducer.java',
                                     cluster.get_bootstrap_servers(), *arguments], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    require_condition(process.stdout.readline().strip() == 'ready', 'PacedProducer did not start')
    return lambda: print(file=process.stdin), lambda: json.loads(process.stdout.readline())


def load_settings(path):
    return dict(line.split('=', 1) for line in path.read_text().splitlines() if '=' in line and not line.startswith('#'))
