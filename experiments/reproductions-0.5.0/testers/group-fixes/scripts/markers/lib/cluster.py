"""A cluster of separate processes in a private network namespace.

Environment: EPOCHLOG_HOME; TMPDIR holds the data; EPOCHLOG_TEST_OUTPUT_DIRECTORY keeps the logs.
"""
import json, os, pathlib, re, shutil, signal, subprocess, sys, tempfile, time, traceback, urllib.request
import protocol

LIBRARY_DIRECTORY = pathlib.Path(__file__).resolve().parent
BASE_PORT = 12000
# Load generators get a third of the permitted CPUs, so that a client's busy loop cannot starve the nodes.
ALL_CPUS = sorted(os.sched_getaffinity(0))
CLIENT_CPUS = ALL_CPUS[-max(1, len(ALL_CPUS) // 3):]
NODE_CPUS = [cpu for cpu in ALL_CPUS if cpu not in CLIENT_CPUS] or ALL_CPUS
HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class SetupError(Exception):
    pass


def wait_until(condition, timeout_seconds, description=None, interval_seconds=0.2):
    """After the timeout, raises SetupError if there is a description, and otherwise returns False."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            if description:
                raise SetupError(f"timeout after {timeout_seconds} s: {description}")
            return False
        time.sleep(interval_seconds)
    return value


class Node:
    def __init__(self, cluster, node_id, index):
        self.cluster, self.node_id, self.process = cluster, node_id, None
        self.home = pathlib.Path(os.environ.get("INITIAL_HOME", cluster.home))
        self.kafka_port, self.peer_port, self.metrics_port = (BASE_PORT + 100 * kind + index for kind in range(3))
        self.data_directory, self.log_path = cluster.directory / f"data-{node_id}", cluster.directory / f"node-{node_id}.log"

    def start_process(self):
        cluster = self.cluster
        settings = {"node.id": self.node_id, "node.role": "controller" if self.node_id >= 1000 else "broker",
                    "data.directory": self.data_directory, "kafka.port": self.kafka_port, "peer.port": self.peer_port,
                    "metrics.port": self.metrics_port, "machine": f"machine-{self.node_id}", "proof.directory": cluster.proof_directory,
                    "controllers": ",".join(f"{node.node_id}@127.0.0.1:{node.peer_port}" for node in cluster.controllers), **cluster.settings}
        settings = {key: value(self) if callable(value) else value for key, value in settings.items()}
        config_path = cluster.directory / f"node-{self.node_id}.properties"
        config_path.write_text("".join(f"{key}={value}\n" for key, value in settings.items()))
        self.process = cluster.start_process(self.log_path.stem, [self.home / "bin/epochlog", "server", "--config", config_path], cpus=NODE_CPUS)

    def stop_process(self, signal_number=signal.SIGKILL):
        process, self.process = self.process, None
        process.send_signal(signal_number)
        process.wait()

    def get_exit_status(self):
        return self.process.poll() if self.process else None

    def fetch_page(self, path):
        try:
            return HTTP_CLIENT.open(f"http://127.0.0.1:{self.metrics_port}{path}", timeout=2).read().decode()
        except Exception:
            return None

    def call_api(self, api, *values, timeout_seconds=10):
        return protocol.Connection(self.kafka_port, timeout_seconds).send_request(api, *values).read_response()

    def is_ready(self):
        return self.fetch_page("/health/ready") is not None

    def read_metrics(self):
        """Returns each metric's sum over its labels, without the prefix epochlog_."""
        metrics = {}
        for name, value in re.findall(r"^(?:epochlog_)?(\w+)(?:\{.*\})? (\S+)$", self.fetch_page("/metrics") or "", re.M):
            metrics[name] = metrics.get(name, 0) + float(value)
        return metrics

    def find_log_lines(self, pattern):
        return re.findall(f"^.*(?:{pattern}).*$", self.log_path.read_text(errors="replace"), re.M)


class Cluster:
    def __init__(self, directory, broker_count=3, controller_count=3, settings=None, disk_megabytes=None):
        self.home, self.directory, self.settings = pathlib.Path(os.environ["EPOCHLOG_HOME"]), directory, settings or {}
        self.jdk = subprocess.check_output([self.home / "bin/find-jdk"], text=True).strip()
        self.proof_directory = pathlib.Path(tempfile.mkdtemp(prefix="proofs-", dir=os.environ.get("PROOF_PARENT_DIRECTORY", "/dev/shm")))
        self.build_directory, self.processes = directory / "build", []
        self.brokers = [Node(self, index, index) for index in range(broker_count)]
        self.controllers = [Node(self, 1000 + index, 50 + index) for index in range(controller_count)]
        self.nodes = self.brokers + self.controllers
        self.mounted_directories = [broker.data_directory for broker in self.brokers] if disk_megabytes else []
        for path in self.mounted_directories:
            path.mkdir()
            subprocess.check_call(["mount", "-t", "tmpfs", "-o", f"size={disk_megabytes}m", "tmpfs", path])
        self.bootstrap_servers = ",".join(f"127.0.0.1:{node.kafka_port}" for node in self.brokers)
        self.start_seconds = time.monotonic()

    def record_note(self, text):
        print(f"{time.strftime('%T')} {time.monotonic() - self.start_seconds:6.1f} s: {text}", flush=True)

    def start_process(self, name, command, cpus=None, **options):
        if cpus:
            command = ["taskset", "-c", ",".join(map(str, cpus)), *command]
        with open(self.directory / f"{name}.log", "a") as log:
            self.processes.append(subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log, **options))
        return self.processes[-1]

    def start_nodes(self):
        for node in self.nodes:
            node.start_process()
        subprocess.run([self.controllers[0].home / "bin/epochlog", "cluster", "init", "--config", self.directory / "node-1000.properties"], check=True, capture_output=True)
        wait_until(lambda: all(node.is_ready() for node in self.nodes), 90, "the nodes are not ready")

    def start_java(self, name, main_class, *arguments, heap="1500m", cpus=None):
        """Compiles lib/MAIN_CLASS.java if needed, and runs it with the bootstrap servers and the cluster's directory as its first arguments."""
        if not (self.build_directory / f"{main_class}.class").exists():
            subprocess.check_call([f"{self.jdk}/bin/javac", "-nowarn", "-proc:none", "-cp", f"{self.home}/lib/*", "-sourcepath", LIBRARY_DIRECTORY,
                                   "-d", self.build_directory, LIBRARY_DIRECTORY / f"{main_class}.java"])
        return self.start_process(name, [f"{self.jdk}/bin/java", f"-Xmx{heap}", "-XX:+UseParallelGC", "-XX:ParallelGCThreads=2",
                                         "-XX:+PerfDisableSharedMem", "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow",
                                         f"-Dlogback.configurationFile={LIBRARY_DIRECTORY}/logback.xml",
                                         "-cp", f"{self.build_directory}:{self.home}/lib/*", main_class, self.bootstrap_servers, self.directory, *arguments],
                                  cpus=cpus or CLIENT_CPUS)

    def run_java(self, name, main_class, *arguments, timeout_seconds=180, **options):
        process = self.start_java(name, main_class, *arguments, **options)
        if not wait_until(lambda: process.poll() is not None, timeout_seconds) or process.returncode:
            process.kill()
            raise SetupError(f"{name} ended with status={process.poll()}: {self.read_log(name)[-1500:]}")
        return self.read_log(name)

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def run_command(self, *arguments, timeout_seconds=120):
        """Returns the exit status and the output; the status is 124 after a timeout."""
        try:
            result = subprocess.run([self.home / "bin/epochlog", *map(str, arguments), "--bootstrap-server", self.bootstrap_servers],
                                    stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout_seconds)
            return result.returncode, result.stdout + result.stderr
        except subprocess.TimeoutExpired:
            return 124, f"no result after timeout_seconds={timeout_seconds}"

    def create_topic(self, topic, partition_count, *settings):
        status, output = self.run_command("topic", "create", topic, "--partitions", partition_count, *(f"--config={setting}" for setting in settings))
        if status:
            raise SetupError(output)

    def read_partitions(self, topic=None):
        """Returns {(topic, partition): (leader, replicas, ISR)} from one Metadata response, or {} without one."""
        output = subprocess.run(["kcat", "-L", "-J", "-m", "3", "-b", self.bootstrap_servers, *(["-t", topic] if topic else [])], capture_output=True, text=True).stdout
        return {(entry["topic"], partition["partition"]): (partition["leader"], [node["id"] for node in partition["replicas"]], [node["id"] for node in partition["isrs"]])
                for entry in json.loads(output or '{"topics": []}')["topics"] for partition in entry["partitions"]}

    def has_full_isrs(self, topic=None):
        partitions = self.read_partitions(topic)
        return bool(partitions) and all(leader >= 0 and len(isr) == len(replicas) for leader, replicas, isr in partitions.values())

    def count_broker_failures(self):
        """Returns how often a controller has declared a broker down."""
        return sum(len(node.find_log_lines("Broker .* is down")) for node in self.controllers)

    def start_probe(self, value_bytes=100):
        """Starts a plain Java producer that writes 120 records a second to its own topic."""
        self.create_topic("probe", 6)
        self.start_java("probe", "ProbeProducer", "probe", value_bytes, heap="300m", cpus=NODE_CPUS)
        wait_until(lambda: "gap_ms" in self.read_log("probe"), 30, "the probe has not started")

    def find_probe_stall_seconds(self, start_seconds):
        """Returns the probe's longest wait for an acknowledgement that it reported after the wall-clock time start_seconds."""
        reports = re.findall(r"time_ms=(\d+) gap_ms=(\d+)", self.read_log("probe"))
        return max((int(gap_ms) for time_ms, gap_ms in reports if int(time_ms) >= 1000 * start_seconds), default=0) / 1000

    def list_exits(self):
        """Returns {node ID: exit status} of the nodes that ended by themselves."""
        return {node.node_id: node.get_exit_status() for node in self.nodes if node.get_exit_status() is not None}

    def kill_processes(self):
        for process in self.processes:
            process.kill()
            process.wait()


def run_scenario(scenario, **cluster_options):
    """scenario(cluster, is_control) returns (has_passed, message). Exits with 0 for PASS, 1 for FAIL and 2 for ERROR."""
    if not os.environ.get("IN_NETWORK_NAMESPACE"):
        os.environ["IN_NETWORK_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory, cluster = pathlib.Path(os.environ.get("EPOCHLOG_TEST_OUTPUT_DIRECTORY") or tempfile.mkdtemp()).resolve(), None
    try:
        directory.mkdir(parents=True, exist_ok=True)
        subprocess.check_call(["ip", "link", "set", "lo", "up"])
        cluster = Cluster(directory, **cluster_options)
        cluster.start_nodes()
        has_passed, message = scenario(cluster, "--control" in sys.argv)
        exit_code, last_line = (0, f"PASS: {message}") if has_passed else (1, f"FAIL: {message}")
    except Exception as exception:
        traceback.print_exc()
        exit_code, last_line = 2, f"ERROR: {exception!r}"
    finally:
        if cluster:
            cluster.kill_processes()
            for path in cluster.mounted_directories:
                subprocess.call(["umount", "--lazy", path])
            shutil.rmtree(cluster.proof_directory, ignore_errors=True)
        for path in directory.glob("data-*") if os.environ.get("EPOCHLOG_TEST_OUTPUT_DIRECTORY") else [directory]:
            shutil.rmtree(path, ignore_errors=True)
    print(last_line)
    sys.exit(exit_code)
