"""A cluster of unchanged processes in private network and mount namespaces. Needs root.

Each node runs under its own group ID, by which nftables recognizes the node that opened a connection.
"""
import os, pathlib, re, shutil, signal, struct, subprocess, sys, tempfile, time, traceback, urllib.request
import protocol

LIBRARY_DIRECTORY = pathlib.Path(__file__).resolve().parent
BASE_PORT, BASE_GROUP_ID = 23000, 40000
JVM_OPTIONS = ""
HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class PromiseBroken(Exception):
    pass


def wait_until(condition, timeout_seconds, interval_seconds=0.1):
    """Returns the first true value of `condition`, or False after `timeout_seconds`. An OSError counts as false."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            if value := condition():
                return value
        except OSError:
            pass
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_seconds)


def log_event(text):
    print(f"{time.strftime('%T')}.{int(time.time() * 1000) % 1000:03d} {text}", flush=True)


class Node:
    def __init__(self, cluster, node_id, index):
        self.cluster, self.node_id, self.index, self.is_broker = cluster, node_id, index, node_id < 1000
        self.kafka_port, self.peer_port, self.metrics_port = (BASE_PORT + 100 * kind + index for kind in range(3))
        self.data_directory = cluster.directory / f"disk-{node_id}"
        self.disks = [self.data_directory / str(disk) for disk in range(cluster.disk_count if self.is_broker else 1)]
        self.proof_directory = cluster.directory / "proofs" / str(node_id)
        self.log_path, self.config_path = cluster.directory / f"node-{node_id}.log", cluster.directory / f"node-{node_id}.properties"
        self.disk_control_path = cluster.directory / f"delay-{node_id}"
        self.disk_control_path.write_bytes(bytes(8))
        self.process, self.settings = None, {}

    def start_process(self, creates_directories=True):
        settings = {
            "node.id": self.node_id, "node.role": "broker" if self.is_broker else "controller", "data.directory": ",".join(map(str, self.disks)),
            "kafka.port": self.kafka_port, "peer.port": self.peer_port, "metrics.port": self.metrics_port, "machine": f"machine-{self.node_id}",
            "proof.directory": self.proof_directory,
            "controllers": ",".join(f"{node.node_id}@127.0.0.1:{node.peer_port}" for node in self.cluster.controllers),
            **({"rack": f"rack-{self.node_id}", "storage.cache.bytes": 64 << 20, "storage.checkpoint.interval.bytes": 16 << 20} if self.is_broker else {}),
            **self.cluster.settings, **self.settings}
        self.config_path.write_text("".join(f"{key}={value}\n" for key, value in settings.items()))
        for disk in self.disks if creates_directories else []:
            disk.mkdir(parents=True, exist_ok=True)
        environment = {**os.environ, "EPOCHLOG_JVM_OPTIONS": JVM_OPTIONS}
        if self.cluster.delay_library:
            environment.update(LD_PRELOAD=str(self.cluster.delay_library), DISK_CONTROL_FILE=str(self.disk_control_path))
        with open(self.log_path, "a") as log:
            self.process = subprocess.Popen([self.cluster.epochlog, "server", "--config", self.config_path], stdin=subprocess.DEVNULL,
                                            stdout=log, stderr=log, group=BASE_GROUP_ID + self.index, env=environment)
        self.cluster.processes.append(self.process)

    def stop_process(self, signal_number=signal.SIGKILL):
        process, self.process = self.process, None
        if process:
            if process.poll() is not None:
                log_event(f"UNEXPECTED EXIT of node {self.node_id}: status={process.returncode}")
            process.send_signal(signal_number)
            process.send_signal(signal.SIGCONT)
            process.wait(60)

    def send_signal(self, signal_number):
        if self.process:
            self.process.send_signal(signal_number)

    def delete_proofs(self):
        """The next start then counts as a reboot."""
        shutil.rmtree(self.proof_directory, ignore_errors=True)

    def set_disk_delay(self, delay_ms):
        with open(self.disk_control_path, "r+b") as file:
            file.write(struct.pack("q", delay_ms * 1000))

    def fetch_page(self, path):
        try:
            return HTTP_CLIENT.open(f"http://127.0.0.1:{self.metrics_port}{path}", timeout=2).read().decode()
        except OSError:
            return None

    def is_ready(self):
        return self.fetch_page("/health/ready") is not None

    def read_metric(self, name):
        return sum(map(float, re.findall(rf"^(?:epochlog_)?{name}(?:\{{.*\}})? (\S+)$", self.fetch_page("/metrics") or "", re.M)))

    def call_api(self, api, *values, timeout_seconds=10):
        connection = protocol.Connection(self.kafka_port, timeout_seconds)
        try:
            return connection.send_request(api, *values).read_response()
        finally:
            connection.reader.close()
            connection.socket.close()

    def read_partitions(self, topic):
        return self.call_api("Metadata", [topic], 0, timeout_seconds=3).partitions


class Cluster:
    def __init__(self, directory, broker_count, controller_count, disk_count, settings):
        self.home = pathlib.Path(os.environ["EPOCHLOG_HOME"]).resolve()
        self.epochlog, self.directory, self.settings, self.disk_count = self.home / "bin/epochlog", directory, settings, disk_count
        self.jdk = subprocess.check_output([self.home / "bin/find-jdk"], text=True).strip()
        self.processes, self.delay_library = [], None
        (directory / "proofs").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "tmpfs", directory / "proofs"], check=True)
        self.brokers = [Node(self, index, index) for index in range(broker_count)]
        self.controllers = [Node(self, 1000 + index, 50 + index) for index in range(controller_count)]
        self.nodes = self.brokers + self.controllers
        self.bootstrap_servers = ",".join(f"127.0.0.1:{node.kafka_port}" for node in self.brokers)

    def enable_disk_delays(self):
        self.delay_library = self.directory / "disk_faults.so"
        subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", self.delay_library, LIBRARY_DIRECTORY / "disk_faults.c"], check=True)

    def start_nodes(self):
        self.install_rules([])
        for node in self.nodes:
            node.start_process()
        subprocess.run([self.epochlog, "cluster", "init", "--config", self.controllers[0].config_path, "--timeout", "120s"], check=True, stdout=subprocess.DEVNULL)
        assert wait_until(lambda: all(node.is_ready() for node in self.nodes), 120), "nodes are not ready after 120 s"

    def start_java(self, source_name, *arguments, **options):
        classes = self.directory / "classes"
        if not (classes / f"{source_name}.class").exists():
            subprocess.run([f"{self.jdk}/bin/javac", "-nowarn", "-proc:none", "-cp", f"{self.home}/lib/*", "-sourcepath", LIBRARY_DIRECTORY, "-d", classes,
                            LIBRARY_DIRECTORY / f"{source_name}.java"], check=True)
        self.processes.append(subprocess.Popen([f"{self.jdk}/bin/java", "-Xmx2g", "-XX:+UseParallelGC", "-XX:ParallelGCThreads=2", "-XX:TieredStopAtLevel=1",
                                                "--enable-native-access=ALL-UNNAMED", f"-Dlogback.configurationFile={LIBRARY_DIRECTORY}/logback.xml",
                                                "-cp", f"{classes}:{self.home}/lib/*", source_name, *map(str, arguments)], **options))
        return self.processes[-1]

    def run_command(self, *arguments, timeout_seconds=120, has_bootstrap=True):
        """Returns the exit status and the output of an epochlog command; the status is 124 after a timeout."""
        servers = ",".join(f"127.0.0.1:{node.kafka_port}" for node in self.brokers if node.process) or self.bootstrap_servers
        try:
            result = subprocess.run([self.epochlog, *map(str, arguments), *(["--bootstrap-server", servers] if has_bootstrap else [])],
                                    stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout_seconds)
            return result.returncode, result.stdout + result.stderr
        except subprocess.TimeoutExpired:
            return 124, f"no result after timeout_seconds={timeout_seconds}"

    def create_topic(self, topic, assignments, settings=None):
        """`assignments` has the replicas of each partition."""
        result = self.brokers[0].call_api("CreateTopics", [(topic, -1, -1, list(enumerate(assignments)), list((settings or {}).items()))], 20000, 0, timeout_seconds=25).topics[0]
        assert result.error == 0, result
        assert wait_until(lambda: (partitions := self.brokers[0].read_partitions(topic)) and all(len(p.isr) == len(p.replicas) for p in partitions), 30), "incomplete ISR"

    def find_active_controller(self):
        return wait_until(lambda: next((node for node in self.controllers if node.process and node.read_metric("controller_active")), None), 30)

    def recover_controllers(self):
        return self.run_command("cluster", "recover", "--config", self.controllers[0].config_path, "--brokers",
                                ",".join(f"{node.node_id}@127.0.0.1:{node.peer_port}" for node in self.brokers if node.process), has_bootstrap=False)

    def drop_packets(self, node_pairs, verdict="drop"):
        """Replaces the filter with one that applies `verdict` to the packets of each (sender, receiver) in `node_pairs`."""
        rules = [] if verdict == "drop" else ["tcp flags & rst == rst accept"]
        for sender, receiver in node_pairs:
            rules += [f"ct mark {sender.index + 1} tcp dport {receiver.peer_port} {verdict}", f"ct mark {receiver.index + 1} tcp sport {sender.peer_port} {verdict}"]
        self.install_rules(rules)

    def list_links(self, nodes, others=None):
        """Returns both directions of the links between `nodes` and `others`, by default all remaining nodes."""
        others = [node for node in self.nodes if node not in nodes] if others is None else others
        return [pair for node in nodes for other in others for pair in ((node, other), (other, node))]

    def drop_client_packets(self, brokers=None):
        ports = ", ".join(str(broker.kafka_port) for broker in brokers or self.brokers)
        self.install_rules([f"tcp dport {{ {ports} }} drop", f"tcp sport {{ {ports} }} drop"])

    def run_outage_from_request(self, api_key, send_request, outage_seconds, brokers=None):
        """Calls `send_request`, and drops all packets between clients and `brokers`, by default all, for `outage_seconds` from the next request with `api_key`."""
        ports = ", ".join(str(broker.kafka_port) for broker in self.brokers)
        # With TCP timestamps the payload begins at byte 32. The API key follows the request's length.
        self.install_rules([f"tcp dport {{ {ports} }} @th,288,16 {api_key} counter drop"])
        result = send_request()
        assert wait_until(lambda: "counter packets 0 " not in subprocess.check_output(["nft", "list", "table", "ip", "faults"], text=True), 30, 0.01), f"no request with api_key={api_key}"
        self.drop_client_packets(brokers)
        log_event(f"outage of {outage_seconds} s")
        time.sleep(outage_seconds)
        self.install_rules([])
        return result

    def install_rules(self, rules):
        marks = "\n".join(f"ct state new meta skgid {BASE_GROUP_ID + node.index} ct mark set {node.index + 1}" for node in self.nodes)
        drops = "\n".join(rules)
        subprocess.run(["nft", "-f", "-"], check=True, text=True, input=(
            "table ip faults\ndelete table ip faults\ntable ip faults {\n"
            f"chain marks {{ type filter hook output priority 0;\n{marks}\n}}\n"
            f"chain drops {{ type filter hook input priority 0;\n{drops}\n}}\n}}\n"))

    def release_resources(self):
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()
        subprocess.run(["umount", "--lazy", self.directory / "proofs"])


def run_scenario(scenario, broker_count=3, controller_count=1, disk_count=1, settings=None):
    """Calls scenario(cluster, is_control) in new namespaces, prints the verdict and exits.

    The logs are copied to EPOCHLOG_TEST_OUTPUT_DIRECTORY if that is set.
    """
    if not os.environ.get("EPOCHLOG_TEST_IN_NAMESPACE"):
        os.environ["EPOCHLOG_TEST_IN_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", "-u", *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory, cluster, status, verdict = pathlib.Path(tempfile.mkdtemp()), None, 2, "ERROR: interrupted"
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        cluster = Cluster(directory, broker_count, controller_count, disk_count, settings or {})
        status, verdict = 0, f"PASS: {scenario(cluster, '--control' in sys.argv)}"
    except PromiseBroken as failure:
        status, verdict = 1, f"FAIL: {failure}"
    except Exception as error:
        traceback.print_exc()
        status, verdict = 2, f"ERROR: {error!r}"
    finally:
        if cluster:
            cluster.release_resources()
        if output_directory := os.environ.get("EPOCHLOG_TEST_OUTPUT_DIRECTORY"):
            shutil.copytree(directory, output_directory, dirs_exist_ok=True, ignore=shutil.ignore_patterns("disk-*", "classes", "proofs"))
        shutil.rmtree(directory, ignore_errors=True)
        print(verdict, flush=True)
        os._exit(status)
