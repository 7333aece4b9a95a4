"""The documented backup, restore and recovery procedures, and a group member."""
from elections import *


def wait_for_health(cluster):
    status, output = cluster.run_command("cluster", "health", "--wait", "60s")
    assert status == 0, output


def stop_brokers(cluster):
    for broker in cluster.brokers:
        broker.send_signal(signal.SIGTERM)
    for broker in cluster.brokers:
        broker.process.wait(60)
        broker.process = None


def back_up_brokers(cluster):
    log_event("back up")
    stop_brokers(cluster)
    for broker in cluster.brokers:
        subprocess.run(["cp", "-a", broker.data_directory, f"{broker.data_directory}-backup"], check=True)
        broker.start_process()
    wait_for_health(cluster)


def recover_cluster(cluster, restarts_brokers=True, restores_backup=False):
    """Deletes the controller's disk and runs `cluster recover`."""
    log_event(f"recover: restarts_brokers={restarts_brokers} restores_backup={restores_backup}")
    cluster.controllers[0].stop_process()
    shutil.rmtree(cluster.controllers[0].data_directory)
    for broker in cluster.brokers if restarts_brokers else []:
        broker.stop_process()
    for broker in cluster.brokers if restarts_brokers else []:
        if restores_backup:
            shutil.rmtree(broker.data_directory)
            subprocess.run(["cp", "-a", f"{broker.data_directory}-backup", broker.data_directory], check=True)
        broker.start_process()
    assert wait_until(lambda: cluster.recover_controllers()[0] == 0, 60, 1), "no recovery"
    cluster.controllers[0].start_process()
    wait_for_health(cluster)


def send_values(cluster, topic, values):
    send_records(Producer(get_client_settings(cluster, enable_idempotence=True, linger_ms=0)), topic, [("key", value) for value in values])


def consume_as_group(cluster, topic, group_id, **settings):
    """Joins the group, reads partition 0 to its end, commits, and returns the values and errors."""
    consumer = Consumer(get_client_settings(cluster, group_id=group_id, enable_partition_eof=True, fetch_wait_max_ms=100, **settings))
    consumer.subscribe([topic])
    values, deadline = [], time.monotonic() + 30
    while not ((message := consumer.poll(0.2)) is not None and message.error() and message.error().code() == KafkaError._PARTITION_EOF):
        assert time.monotonic() < deadline, f"no end of topic={topic} after values={values}"
        if message is not None:
            values.append(message.error().str() if message.error() else message.value().decode())
    consumer.close()
    return values


class Billing:
    """Runs the release's examples/BillingConsumer.java on PostgreSQL. Needs EPOCHLOG_TEST_POSTGRESQL_JAR and pg_config."""

    def __init__(self, cluster):
        self.cluster, self.process = cluster, None
        self.program_directory = pathlib.Path(subprocess.check_output(["pg_config", "--bindir"], text=True).strip())
        data_directory = cluster.directory / "disk-database"
        cluster.directory.chmod(0o711)
        data_directory.mkdir()
        shutil.chown(data_directory, "nobody")
        subprocess.run([self.program_directory / "initdb", "-D", data_directory, "-U", "billing", "-A", "trust", "-E", "UTF8", "--no-sync"], check=True, stdout=subprocess.DEVNULL, user="nobody", cwd=data_directory)
        self.server = subprocess.Popen([self.program_directory / "postgres", "-D", data_directory, "-h", "127.0.0.1", "-k", ""], user="nobody", cwd=data_directory, stderr=subprocess.DEVNULL)
        cluster.processes.append(self.server)

    def start_consumer(self, topic):
        self.process = subprocess.Popen([f"{self.cluster.jdk}/bin/java", "-XX:TieredStopAtLevel=1", "-Dlogback.configurationFile=cli-logback.xml", "-cp", f"lib/*:{os.environ['EPOCHLOG_TEST_POSTGRESQL_JAR']}",
                                         "examples/BillingConsumer.java", self.cluster.bootstrap_servers, topic, "jdbc:postgresql://127.0.0.1/postgres?user=billing"], cwd=self.cluster.home)
        self.cluster.processes.append(self.process)

    def stop_consumer(self):
        self.process.terminate()
        self.process.wait()

    def stop_database(self):
        self.stop_consumer()
        self.server.send_signal(signal.SIGINT)
        self.server.wait()

    def list_accounts(self, condition="NOT diverged"):
        return subprocess.run([self.program_directory / "psql", "-h", "127.0.0.1", "-U", "billing", "-d", "postgres", "-Atc", f"SELECT account FROM charges WHERE {condition} ORDER BY account"],
                              capture_output=True, text=True).stdout.split()

    def wait_for_charge(self, account):
        assert wait_until(lambda: account in self.list_accounts(), 60, 0.5), f"no charge of account={account}"
