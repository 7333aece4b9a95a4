"""Nodes, a Garage server and clients as separate processes on loopback."""
import collections, os, pathlib, random, re, shutil, signal, socket, ssl, struct, subprocess, time, urllib.request

SOURCE_DIRECTORY = pathlib.Path(__file__).resolve().parent
HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
BUCKET_ENVIRONMENT = {"AWS_ACCESS_KEY_ID": "GK" + "0" * 24, "AWS_SECRET_ACCESS_KEY": "0" * 64, "AWS_EC2_METADATA_DISABLED": "true"}
Partition = collections.namedtuple("Partition", "leader epoch replicas isr")


def wait_until(condition, timeout_seconds, description=None, interval_seconds=0.1):
    """After the timeout, raises TimeoutError if there is a description, and otherwise returns False."""
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            if description:
                raise TimeoutError(f"timeout_seconds={timeout_seconds}: {description}")
            return False
        time.sleep(interval_seconds)
    return True


def parse_metadata(response):
    """Returns {(topic, index): Partition} from a Metadata response of version 7."""
    position = 8

    def read_values(layout):
        nonlocal position
        position += struct.calcsize(">" + layout)
        return struct.unpack_from(">" + layout, response, position - struct.calcsize(">" + layout))

    def read_string():
        return read_values(f"{max(0, read_values('h')[0])}s")[0].decode()

    def read_ids():
        return read_values(f"{read_values('i')[0]}i")
    for _ in range(read_values("i")[0]):
        read_values("i"), read_string(), read_values("i"), read_string()
    read_string(), read_values("i")
    partitions = {}
    for _ in range(read_values("i")[0]):
        _, topic = read_values("h"), read_string()
        for _ in range(read_values("bi")[1]):
            _, index, leader, epoch = read_values("hiii")
            partitions[topic, index] = Partition(leader, epoch, read_ids(), read_ids())
            read_ids()
    return partitions


class Node:
    """A node runs under a group ID of its own, by which nftables recognizes the connections that it opens."""

    def __init__(self, cluster, node_id, index):
        self.cluster, self.node_id, self.process, self.is_broker = cluster, node_id, None, node_id < 1000
        self.kafka_port, self.peer_port, self.metrics_port = (cluster.base_port + 100 * kind + index for kind in range(3))
        self.group_id, self.settings = self.peer_port, {}
        self.data_directory, self.log_path = cluster.directory / f"data-{node_id}", cluster.directory / f"node-{node_id}.log"
        self.disks = [self.data_directory / f"disk-{disk}" for disk in range(cluster.disk_count if self.is_broker else 1)]
        self.config_path, self.disk_control_path = cluster.directory / f"node-{node_id}.properties", cluster.directory / f"disk-faults-{node_id}"
        self.proof_directory = cluster.proof_directory / str(node_id)
        self.disk_control_path.write_bytes(bytes(16))

    def write_config(self):
        cluster = self.cluster
        settings = {"node.id": self.node_id, "node.role": "broker" if self.is_broker else "controller", "data.directory": ",".join(map(str, self.disks)),
                    "kafka.port": self.kafka_port, "peer.port": self.peer_port, "metrics.port": self.metrics_port, "machine": f"machine-{self.node_id}",
                    "rack": f"rack-{self.node_id % 3}", "proof.directory": self.proof_directory,
                    "controllers": ",".join(f"{node.node_id}@127.0.0.1:{node.peer_port}" for node in cluster.controllers),
                    **{key: str(value).replace("NODE_ID", str(self.node_id)) for key, value in {**cluster.settings, **self.settings}.items()}}
        self.config_path.write_text("".join(f"{key}={value}\n" for key, value in settings.items()))

    def start_process(self):
        self.write_config()
        for disk in self.disks:
            disk.mkdir(parents=True, exist_ok=True)
        environment = {**BUCKET_ENVIRONMENT, "EPOCHLOG_JVM_OPTIONS": self.cluster.jvm_options,
                       "LD_PRELOAD": str(self.cluster.build_directory / "disk_faults.so"), "DISK_CONTROL_FILE": str(self.disk_control_path)}
        self.process = self.cluster.start_process(self.log_path.stem, [self.cluster.home / "bin/epochlog", "server", "--config", self.config_path], environment, group=self.group_id)

    def stop_process(self, signal_number=signal.SIGKILL):
        process, self.process = self.process, None
        if process.poll() is not None:
            self.cluster.failures.append(f"node {self.node_id} exited by itself with status={process.returncode}")
        process.send_signal(signal_number)
        process.wait()

    def set_disk_delay(self, delay_ms):
        with open(self.disk_control_path, "r+b") as file:
            file.write(struct.pack("q", delay_ms * 1000))

    def fetch_page(self, path):
        try:
            return HTTP_CLIENT.open(f"http://127.0.0.1:{self.metrics_port}{path}", timeout=3).read().decode()
        except OSError:
            return None

    def is_ready(self):
        return self.fetch_page("/health/ready") is not None

    def read_metric(self, name):
        return sum(map(float, re.findall(rf"^(?:epochlog_)?{name}(?:\{{.*\}})? (\S+)$", self.fetch_page("/metrics") or "", re.M)))

    def open_connection(self):
        connection = socket.create_connection(("127.0.0.1", self.kafka_port), timeout=3)
        if not self.cluster.ca_file:
            return connection
        connection = ssl.create_default_context(cafile=self.cluster.ca_file).wrap_socket(connection, server_hostname="127.0.0.1")
        token = b"\0admin\0admin-password"
        with connection.makefile("rb") as stream:
            for api_key, version, body in (17, 1, b"\0\5PLAIN"), (36, 0, struct.pack(">i", len(token)) + token):
                request = struct.pack(">hhih5s", api_key, version, 1, 5, b"check") + body
                connection.sendall(struct.pack(">i", len(request)) + request)
                stream.read(int.from_bytes(stream.read(4)))
        return connection

    def set_clock_offset(self, offset_seconds):
        with open(self.disk_control_path, "r+b") as file:
            file.seek(8)
            file.write(struct.pack("q", offset_seconds))

    def send_request(self, api_key, version, body):
        """Returns the response with its correlation ID. Raises OSError without one."""
        request = struct.pack(">hhih5s", api_key, version, 1, 5, b"check") + body
        with self.open_connection() as connection, connection.makefile("rb") as stream:
            connection.sendall(struct.pack(">i", len(request)) + request)
            size = int.from_bytes(stream.read(4))
            response = stream.read(size)
        if not size or len(response) < size:
            raise ConnectionError(f"node {self.node_id} closed the connection")
        return response

    def read_partitions(self, topic=None):
        topics = struct.pack(">ih", 1, len(topic)) + topic.encode() if topic else struct.pack(">i", -1)
        try:
            return parse_metadata(self.send_request(3, 7, topics + b"\0"))
        except OSError:
            return {}


class Cluster:
    def __init__(self, directory, base_port, seed, broker_count=3, controller_count=3, disk_count=1, settings=(), jvm_options=""):
        self.home, self.directory, self.base_port = pathlib.Path(os.environ["EPOCHLOG_HOME"]), directory, base_port
        self.settings, self.disk_count, self.jvm_options, self.random = dict(settings), disk_count, jvm_options, random.Random(seed)
        self.jdk = subprocess.check_output([self.home / "bin/find-jdk"], text=True).strip()
        self.build_directory, self.proof_directory = directory / "build", pathlib.Path(f"/dev/shm/promise-check-{os.getpid()}-{base_port}")
        self.build_directory.mkdir(parents=True)
        self.processes, self.client_processes, self.failures, self.ca_file, self.bucket_process = [], [], [], None, None
        self.expected_errors = []
        self.brokers = [Node(self, index, index) for index in range(broker_count)]
        self.controllers = [Node(self, 1000 + index, 90 + index) for index in range(controller_count)]
        self.nodes = self.brokers + self.controllers
        self.bootstrap_servers = ",".join(f"127.0.0.1:{node.kafka_port}" for node in self.brokers[:6])
        self.proof_directory.mkdir(mode=0o700)
        subprocess.check_call([f"{self.jdk}/bin/javac", "-nowarn", "-proc:none", "-cp", f"{self.home}/lib/*", "-d", self.build_directory, *SOURCE_DIRECTORY.glob("clients/*.java")])
        subprocess.check_call(["gcc", "-O2", "-shared", "-fPIC", "-o", self.build_directory / "disk_faults.so", SOURCE_DIRECTORY / "disk_faults.c"])

    def record_event(self, kind, client="-", topic="-", number=-1, text="-"):
        with open(self.directory / "operator.history", "a") as file:
            print(time.monotonic_ns() // 1000, kind, client, topic, -1, -1, "-", number, " ".join(text.split()), sep="\t", file=file)

    def record_note(self, text, kind="NOTE"):
        print(time.strftime("%T"), text, flush=True)
        self.record_event(kind, number=round(os.getloadavg()[0]), text=text)

    def expect_true(self, condition, description):
        self.record_note(f"{'passed' if condition else 'FAILED'}: {description}")
        if not condition:
            self.failures.append(description)

    def start_process(self, name, command, environment=(), **options):
        with open(self.directory / f"{name}.log", "a") as log:
            self.processes.append(subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stderr=log, env={**os.environ, **dict(environment)}, **{"stdout": log, **options}))
        return self.processes[-1]

    def start_bucket(self):
        port, directory = self.base_port + 300, self.directory / "data-bucket"
        directory.mkdir()
        (directory / "garage.toml").write_text(
            f'metadata_dir = "{directory}/metadata"\ndata_dir = "{directory}/objects"\nreplication_factor = 1\ncompression_level = "none"\n'
            f'rpc_bind_addr = "127.0.0.1:{port + 1}"\nrpc_public_addr = "127.0.0.1:{port + 1}"\nrpc_secret = "{"0" * 64}"\n'
            f'[s3_api]\ns3_region = "us-east-1"\napi_bind_addr = "127.0.0.1:{port}"\n')
        garage = [os.environ["EPOCHLOG_TEST_GARAGE"], "-c", directory / "garage.toml"]
        self.bucket_process = self.start_process("garage", [*garage, "server"], {"RUST_LOG": "warn"})

        def run_garage(*arguments, check=True):
            return subprocess.run([*garage, *arguments], capture_output=True, text=True, check=check)
        wait_until(lambda: run_garage("status", check=False).returncode == 0, 60, "Garage has not started")
        run_garage("layout", "assign", "--zone", "test", "--capacity", "10G", run_garage("node", "id", "--quiet").stdout.split("@")[0])
        run_garage("layout", "apply", "--version", "1")
        run_garage("key", "import", "--yes", BUCKET_ENVIRONMENT["AWS_ACCESS_KEY_ID"], BUCKET_ENVIRONMENT["AWS_SECRET_ACCESS_KEY"])
        run_garage("bucket", "create", "records")
        run_garage("bucket", "allow", "--read", "--write", "records", "--key", BUCKET_ENVIRONMENT["AWS_ACCESS_KEY_ID"])
        self.settings.update({"object.store.bucket": "records", "object.store.region": "us-east-1", "object.store.endpoint": f"http://127.0.0.1:{port}",
                              "object.store.object.bytes": 262144, "object.store.upload.delay.ms": 5000})

    def start_nodes(self):
        self.isolate_nodes([])
        for node in self.nodes:
            node.start_process()
        subprocess.run([self.home / "bin/epochlog", "cluster", "init", "--config", self.controllers[0].config_path, "--timeout", "300s"], check=True, stdout=subprocess.DEVNULL)
        wait_until(lambda: all(node.is_ready() for node in self.nodes), 300, "the nodes are not ready", 0.5)

    def start_clients(self, library, *specifications):
        """`library` is java, librdkafka, kafka-python or kafkajs. A specification is a dictionary with a role, a name and topics."""
        process_name, texts = f"{library}-{len(self.client_processes)}", []
        for specification in specifications:
            self.record_event("CLIENT", specification["name"], specification["topics"], text=specification["role"])
            values = {"bootstrap.servers": self.bootstrap_servers, **({"ca_file": self.ca_file} if self.ca_file else {}), **specification}
            texts.append(";".join(f"{key}={value}" for key, value in values.items()))
        program = {"java": [f"{self.jdk}/bin/java", "-Xmx2g", "-XX:+UseParallelGC", "-XX:ParallelGCThreads=2", "-XX:TieredStopAtLevel=1", "-XX:+PerfDisableSharedMem",
                            f"-Dlogback.configurationFile={SOURCE_DIRECTORY}/clients/logback.xml", "-cp", f"{self.build_directory}:{self.home}/lib/*", "JavaClients"],
                   "kafkajs": ["node", SOURCE_DIRECTORY / "clients/kafkajs_clients.js"],
                   }.get(library, [os.environ["EPOCHLOG_TEST_PYTHON"], SOURCE_DIRECTORY / "clients/python_clients.py"])
        node_path = os.environ.get("NODE_PATH", str(SOURCE_DIRECTORY.parents[1] / "system-tests/src/test/clients/node_modules"))
        self.client_processes.append(self.start_process(process_name, [*program, self.directory, process_name, *texts], {"NODE_PATH": node_path}))
        return self.client_processes[-1]

    def run_command(self, *arguments, bootstrap_servers=None, check=False, timeout_seconds=900):
        tls_options = ["--command-config", self.directory / "client.properties"] if self.ca_file else []
        servers = bootstrap_servers or ",".join(f"127.0.0.1:{node.kafka_port}" for node in self.brokers if node.process) or self.bootstrap_servers
        result = subprocess.run([self.home / "bin/epochlog", *map(str, arguments), "--bootstrap-server", servers, *tls_options],
                                stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=timeout_seconds)
        if check and result.returncode:
            raise RuntimeError(f"{arguments} exited with status={result.returncode}: {result.stdout}")
        return result

    def create_topic(self, topic, partition_count, *settings, replication_factor=3):
        self.run_command("topic", "create", topic, "--partitions", partition_count, "--replication-factor", replication_factor, "--timeout", "120s",
                         *(f"--config={setting}" for setting in settings), check=True)
        self.record_event("TOPIC", topic=topic, number=partition_count, text=" ".join(settings) or "-")

    def read_partitions(self):
        return self.random.choice([broker for broker in self.brokers if broker.process]).read_partitions()

    def find_coordinator(self, group):
        return self.brokers[struct.unpack_from(">i", self.brokers[0].send_request(10, 0, struct.pack(">h", len(group)) + group.encode()), 6)[0]]

    def wait_for_recovery(self, timeout_seconds=180):
        """Waits until every node is ready and every ISR is complete, so that the next fault stays within the fault model."""
        def has_recovered():
            partitions = self.read_partitions().values()
            return partitions and all(state.leader >= 0 and len(state.isr) == len(state.replicas) for state in partitions) and all(node.is_ready() for node in self.nodes)
        wait_until(has_recovered, timeout_seconds, "the cluster has not recovered", 1)
        self.record_note("recovered")

    def isolate_nodes(self, nodes, verdict="drop", includes_clients=False):
        """Replaces this cluster's packet filter with one that cuts `nodes` off from the other nodes and the bucket."""
        rules = []
        for node in nodes:
            ports = f"{{ {node.peer_port}, {node.kafka_port} }}" if includes_clients else node.peer_port
            rules += [f"ct mark {node.group_id} meta l4proto tcp {verdict}", f"tcp dport {ports} {verdict}", f"tcp sport {ports} {verdict}"]
        self.install_rules(rules if verdict == "drop" else ["tcp flags & rst == rst accept", *rules])

    def install_rules(self, rules):
        table = f"table ip faults{self.base_port}"
        marks = [f"ct state new meta skgid {node.group_id} ct mark set {node.group_id}" for node in self.nodes]
        subprocess.run(["nft", "-f", "-"], check=True, text=True, input="\n".join([
            table, f"delete {table}", table + " {", "chain marks { type filter hook output priority 0;", *marks, "}",
            "chain drops { type filter hook input priority 0;", *rules, "}", "}", ""]))

    def remove_processes_and_data(self):
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()
        subprocess.run(["nft", "delete", "table", "ip", f"faults{self.base_port}"], stderr=subprocess.DEVNULL)
        for path in [self.proof_directory, *([] if os.environ.get("KEEP_DATA") else self.directory.glob("data-*"))]:
            shutil.rmtree(path, ignore_errors=True)
