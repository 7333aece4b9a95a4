"""Scenarios for certificate renewal, `epochlog dev`, producer pacing and KafkaJS's failover."""
import json, os, signal, ssl, subprocess, time
import faults
from cluster import wait_until
from history import HistoryReader
from scenarios import inject_faults, register_scenario
from workload import finish_history, specify_client, start_standard_load, wait_for_first_events


class Certificates:
    """Two generations of the authorities `peer` and `client`. Nodes read the files without a generation in their name."""

    def __init__(self, cluster):
        self.cluster, self.directory = cluster, cluster.directory / "data-certificates"
        self.directory.mkdir()
        for generation in ("old", "new"):
            for purpose in ("peer", "client"):
                authority = f"{generation}-{purpose}-ca"
                self.create_certificate(authority, authority)
                for node in cluster.nodes:
                    self.create_certificate(f"{generation}-{purpose}-{node.node_id}", f"epochlog-node-{node.node_id}", "-CA", f"{authority}.pem", "-CAkey", f"{authority}.key",
                                            "-addext", "basicConstraints=CA:FALSE", "-addext", "subjectAltName=IP:127.0.0.1")

    def create_certificate(self, file_name, common_name, *options):
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc", "-days", "365", "-subj", f"/CN={common_name}",
                        "-keyout", f"{file_name}.key", "-out", f"{file_name}.pem", *options], cwd=self.directory, check=True, capture_output=True)

    def install_file(self, file_name, *generations):
        (self.directory / file_name).touch(0o600)
        (self.directory / file_name).write_text("".join((self.directory / f"{generation}-{file_name}").read_text() for generation in generations))

    def install_certificates(self, generation, suffixes=("pem", "key")):
        for file_name in (f"{purpose}-{node.node_id}.{suffix}" for node in self.cluster.nodes for purpose in ("peer", "client") for suffix in suffixes):
            self.install_file(file_name, generation)

    def is_generation_served(self, generation):
        def is_served_by(broker):
            with broker.open_connection() as connection:
                return connection.getpeercert(True) == ssl.PEM_cert_to_DER_cert((self.directory / f"{generation}-client-{broker.node_id}.pem").read_text())
        return all(map(is_served_by, self.cluster.brokers))


@register_scenario(settings={"shard.count": 2})
def run_certificate_renewal(cluster):
    """Replaces both authorities and all certificates under load. Faults then force new connections to nodes that did not restart."""
    certificates = Certificates(cluster)
    certificates.install_certificates("old")
    certificates.install_file("peer-ca.pem", "old")
    certificates.install_file("client-ca.pem", "old", "new")
    cluster.ca_file = certificates.directory / "client-ca.pem"
    (cluster.directory / "client.properties").write_text(f"security.protocol=SSL\nssl.truststore.type=PEM\nssl.truststore.location={cluster.ca_file}\n")
    cluster.settings["peer.tls.ca.file"] = certificates.directory / "peer-ca.pem"
    for purpose in ("peer", "client"):
        cluster.settings.update({f"{purpose}.tls.certificate.file": certificates.directory / f"{purpose}-NODE_ID.pem", f"{purpose}.tls.key.file": certificates.directory / f"{purpose}-NODE_ID.key"})
    cluster.start_nodes()
    start_standard_load(cluster)
    faults.record_fault(cluster, "add an authority, then install certificates without their keys")
    certificates.install_file("peer-ca.pem", "old", "new")
    time.sleep(6)
    certificates.install_certificates("new", ["pem"])
    time.sleep(7)
    cluster.expect_true(certificates.is_generation_served("old"), "the previous certificates stay in use while the keys do not match")
    start_seconds = time.monotonic()
    certificates.install_certificates("new")
    is_served = wait_until(lambda: certificates.is_generation_served("new"), 5)
    cluster.expect_true(is_served, f"the new certificates are in use after {time.monotonic() - start_seconds:.1f} s")
    time.sleep(5)
    certificates.install_file("peer-ca.pem", "new")
    time.sleep(6)
    inject_faults(cluster, [lambda: faults.kill_node(cluster, cluster.brokers[0]), lambda: faults.kill_node(cluster, faults.find_active_controller(cluster), 2),
                            lambda: faults.pause_node(cluster, cluster.brokers[1])])
    finish_history(cluster)


@register_scenario()
def run_dev(cluster):
    """The standard load on `epochlog dev`, without faults."""
    temporary_directory = cluster.directory / "data-temporary"
    temporary_directory.mkdir()
    process = cluster.start_process("dev", [cluster.home / "bin/epochlog", "dev", "--port", cluster.base_port], {"EPOCHLOG_JVM_OPTIONS": f"-Djava.io.tmpdir={temporary_directory}"},
                                    stdout=subprocess.PIPE)
    cluster.bootstrap_servers = process.stdout.readline().decode().strip()
    start_standard_load(cluster)
    time.sleep(15)
    finish_history(cluster)
    has_data = any(temporary_directory.glob("epochlog-dev-*"))
    process.send_signal(signal.SIGTERM)
    cluster.expect_true(process.stdout.read() == b"", "stdout has only the bootstrap servers")
    cluster.expect_true(has_data and wait_until(lambda: not any(temporary_directory.glob("epochlog-dev-*")), 20), "the data is deleted after the process ends")


@register_scenario(settings={"shard.count": 2, "produce.pacing.enable": "true"})
def run_producer_pacing(cluster):
    """A Java producer with as many partitions as buffers exhausts them on slow disks, and a broker is killed meanwhile."""
    cluster.start_nodes()
    cluster.create_topic("wide", 512)
    cluster.create_topic("plain", 6)
    cluster.start_clients("java", specify_client("producer", "write-java", "plain"), specify_client("tail", "tail-java", "plain"))
    wait_for_first_events(cluster)
    for broker in cluster.brokers:
        broker.set_disk_delay(5)
    cluster.record_note("a producer sends as fast as it can", "PHASE")
    process = cluster.start_clients("java", specify_client("producer", "flood-java", "wide", rate=1_000_000, record_count=700_000, size=400, skew=1, buffer__memory=512 * 16384))
    time.sleep(12)
    faults.kill_node(cluster, cluster.random.choice(cluster.brokers), 3)
    process.wait(300)
    cluster.wait_for_recovery()
    throttle_times = [event.number for event in HistoryReader(cluster.directory).read_new_events()["THROTTLE"]]
    cluster.expect_true(throttle_times, f"the producer was paced: produce-throttle-time-max={throttle_times}")
    finish_history(cluster)


def start_kafkajs_groups(cluster):
    """Starts four groups with default settings and four with short timeouts, each in a process of its own."""
    options = json.dumps({"sessionTimeout": 6000, "heartbeatInterval": 1000, "maxWaitTimeInMs": 500, "retry": {"retries": 1, "maxRetryTime": 500}})
    groups = {f"read-{kind}{index}-kafkajs": options if kind == "short" else "{}" for kind in ("default", "short") for index in range(4)}
    for group, group_options in groups.items():
        cluster.start_clients("kafkajs", specify_client("member", group, "plain", options=group_options))
    cluster.start_clients("java", specify_client("producer", "write-java", "plain"), specify_client("member", "classic-java", "plain"))
    wait_for_first_events(cluster)
    return groups


def record_coordinated_groups(cluster, broker, groups):
    cluster.record_note(f"broker {broker.node_id} coordinates {[group for group in groups if cluster.find_coordinator(group) == broker]}")


@register_scenario()
def run_kafkajs_failover(cluster):
    """Kills each broker for 45 s, and names the groups that it coordinated."""
    cluster.start_nodes()
    cluster.create_topic("plain", 6)
    groups = start_kafkajs_groups(cluster)
    for broker in cluster.brokers:
        record_coordinated_groups(cluster, broker, groups)
        faults.kill_node(cluster, broker, 45)
        cluster.record_note(f"start {broker.node_id}", "PHASE")
        cluster.wait_for_recovery()
        time.sleep(15)
    finish_history(cluster)


@register_scenario(is_default=False)
def run_kafkajs_failover_on_kafka(cluster):
    """The same clients on Apache Kafka, whose jars are in KAFKA_LIBRARY_DIRECTORY. One coordinator is killed."""
    java = [f"{cluster.jdk}/bin/java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-cp", f"{os.environ['KAFKA_LIBRARY_DIRECTORY']}/*"]
    controller = cluster.controllers[0]
    for node in [controller, *cluster.brokers]:
        node.config_path.write_text(
            f"node.id={node.node_id}\nlog.dirs={node.data_directory}\ncontroller.quorum.voters=1000@127.0.0.1:{controller.peer_port}\ncontroller.listener.names=CONTROLLER\n"
            + (f"process.roles=broker\nlisteners=PLAINTEXT://127.0.0.1:{node.kafka_port}\n" if node.is_broker else f"process.roles=controller\nlisteners=CONTROLLER://127.0.0.1:{node.peer_port}\n"))
        subprocess.run([*java, "kafka.tools.StorageTool", "format", "--cluster-id", "cHJvbWlzZS1jaGVjay0wMQ", "--config", node.config_path], check=True, capture_output=True)
        node.process = cluster.start_process(node.log_path.stem, [*java, "kafka.Kafka", node.config_path])
    wait_until(lambda: all("Kafka Server started" in node.log_path.read_text() for node in cluster.brokers), 120, "Kafka has not started")
    cluster.create_topic("plain", 6)
    groups = start_kafkajs_groups(cluster)
    broker = cluster.find_coordinator("read-default0-kafkajs")
    record_coordinated_groups(cluster, broker, groups)
    faults.record_fault(cluster, f"kill {broker.node_id}", faults.NO_CLIENT, [broker])
    broker.stop_process()
    time.sleep(90)
    finish_history(cluster, is_epochlog=False)


@register_scenario(broker_count=6)
def run_librdkafka_flaky_network(cluster):
    """Default librdkafka producers write while one broker after another loses its connections to other nodes for under a second.

    LIBRDKAFKA_DEBUG sets the clients' `debug`."""
    cluster.start_nodes()
    cluster.create_topic("wide", 600)
    debug_settings = {"debug": os.environ["LIBRDKAFKA_DEBUG"]} if "LIBRDKAFKA_DEBUG" in os.environ else {}
    for index in range(8):
        cluster.start_clients("librdkafka", specify_client("producer", f"write{index}-librdkafka", "wide", rate=150, size=100, skew=1, **debug_settings))
    wait_for_first_events(cluster)
    inject_faults(cluster, [lambda: faults.disconnect_in_turn(cluster)] * 10)
    finish_history(cluster)


@register_scenario(broker_count=4)
def run_kafkajs_pauses(cluster):
    """48 KafkaJS producers, each with one partition per send(), while brokers pause."""
    cluster.start_nodes()
    cluster.create_topic("plain", 24)
    for index in range(3):
        cluster.start_clients("kafkajs", *(specify_client("producer", f"write{index}-{number}-kafkajs", "plain", rate=20) for number in range(16)))
    wait_for_first_events(cluster)
    inject_faults(cluster, [lambda: faults.pause_repeatedly(cluster, 45)])
    finish_history(cluster)


@register_scenario(broker_count=4)
def run_follower_reads(cluster):
    """Consumers in each rack, while brokers are terminated, isolated and killed. LIBRDKAFKA_DEBUG sets librdkafka's `debug`."""
    cluster.start_nodes()
    cluster.create_topic("plain", 24)
    debug_settings = {"debug": os.environ["LIBRDKAFKA_DEBUG"]} if "LIBRDKAFKA_DEBUG" in os.environ else {}
    for index in range(3):
        cluster.start_clients("librdkafka", specify_client("member", f"rack{index}-librdkafka", "plain", client__rack=f"rack-{index}", **debug_settings))
    cluster.start_clients("java", specify_client("producer", "write-java", "plain", skew=1),
                          *(specify_client("tail", f"rack{index}-java", "plain", client__rack=f"rack-{index}") for index in range(3)))
    wait_for_first_events(cluster)
    inject_faults(cluster, [lambda: faults.terminate_node(cluster, cluster.brokers[0], 20), lambda: faults.isolate_from_nodes(cluster, cluster.brokers[3]),
                            lambda: faults.kill_node(cluster, cluster.brokers[1], 20)])
    finish_history(cluster)
