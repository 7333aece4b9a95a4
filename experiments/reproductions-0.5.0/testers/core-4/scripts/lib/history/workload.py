"""The standard topics and clients, and the end of a run."""
import concurrent.futures, re, time
from checker import FOLLOWING_ROLES, Checker
from cluster import wait_until
from history import HistoryReader

COUNTED_METRICS = ("truncations_total", "multi_round_truncations_total", "storage_segment_truncations_total", "storage_compaction_passes_total",
                   "tiering_local_drops_total", "tiering_read_bytes_total")


def specify_client(role, name, topics, **values):
    """Two underscores in a key stand for a dot."""
    return {"role": role, "name": name, "topics": topics, **{key.replace("__", "."): value for key, value in values.items()}}


def read_shipped_settings(cluster, library):
    return dict(re.findall(r"^([\w.]+)=(\S+)", (cluster.home / f"config/clients/{library}.properties").read_text(), re.M))


def start_standard_load(cluster):
    """Client names end in their library. Only those with `tuned` have the settings of config/clients."""
    tier_settings = ["remote.storage.enable=true", "local.retention.ms=3000"] if cluster.bucket_process else []
    cluster.create_topic("plain", 24)
    cluster.create_topic("archive", 4, *tier_settings)
    cluster.create_topic("debits", 6, *tier_settings)
    cluster.create_topic("credits", 6)
    cluster.create_topic("balances", 4, "cleanup.policy=compact", "delete.retention.ms=15000", "max.compaction.lag.ms=4000", "min.cleanable.dirty.ratio=0.1")
    cluster.create_topic("expiring", 4, "retention.ms=5000")
    cluster.run_command("group", "protect", "protected-pausing", "--topic", "expiring", check=True)
    java_settings, librdkafka_settings = read_shipped_settings(cluster, "java"), read_shipped_settings(cluster, "librdkafka")
    cluster.start_clients(
        "java", specify_client("producer", "write-java", "plain,archive", rate=400), specify_client("producer", "write-tuned-java", "plain,expiring", rate=100, **java_settings),
        specify_client("producer", "write-keys-java", "balances", rate=150, key_count=3000, size=200),
        specify_client("transactions", "transactions-java", "debits,credits"),
        specify_client("tail", "tail-java", "plain,archive"), specify_client("tail", "tail-transactions-java", "debits,credits"),
        specify_client("tail", "rack-tail-java", "plain,archive,debits,credits", client__rack="rack-0"),
        specify_client("scans", "rack-replay-java", "archive,credits", pause_ms=60000, client__rack="rack-1"),
        specify_client("member", "classic-java", "plain"), specify_client("member", "classic-java", "plain"),
        specify_client("member", "churning-kip848-java", "plain", group__protocol="consumer"),
        specify_client("member", "churning-kip848-java", "plain", group__protocol="consumer", lifetime_ms=25000),
        specify_client("member", "read-tuned-java", "plain", **java_settings),
        specify_client("scans", "replay-java", "archive,debits", pause_ms=45000), specify_client("scans", "table-java", "balances", pause_ms=5000),
        specify_client("observer", "offsets-java", "plain,archive,debits,balances,expiring", groups="offsets-java,transactions-java,transactions-librdkafka"))
    cluster.start_clients(
        "librdkafka", specify_client("producer", "write-librdkafka", "plain,archive", rate=200), specify_client("producer", "write-tuned-librdkafka", "plain", rate=50, **librdkafka_settings),
        specify_client("transactions", "transactions-librdkafka", "debits,credits"), specify_client("member", "classic-librdkafka", "plain"),
        specify_client("member", "read-transactions-librdkafka", "debits,credits", group__protocol="consumer"),
        specify_client("member", "rack-librdkafka", "plain,debits", client__rack="rack-2"),
        specify_client("member", "read-tuned-librdkafka", "plain", **librdkafka_settings), specify_client("member", "protected-pausing", "expiring", pause_ms=12000))
    cluster.start_clients("kafka-python", specify_client("producer", "write-kafka-python", "plain", rate=50), specify_client("member", "read-kafka-python", "plain,credits"))
    cluster.start_clients("kafkajs", specify_client("producer", "write-kafkajs", "plain", rate=50), specify_client("member", "read-kafkajs", "plain,credits"))
    wait_for_first_events(cluster)


def wait_for_first_events(cluster):
    reader = HistoryReader(cluster.directory)

    def has_every_client_started():
        events = reader.read_new_events()
        active_clients = {event.client for event in events["ACK"] + events["READ"]}
        return all(event.client in active_clients for event in events["CLIENT"] if event.text in ("producer", "transactions", *FOLLOWING_ROLES))
    wait_until(has_every_client_started, 180, "a client has neither written nor read", 2)
    time.sleep(8)
    cluster.record_note("no fault", "PHASE")
    time.sleep(8)


def has_every_reader_caught_up(events):
    end_offsets, read_offsets = {}, {}
    for read in events["READ"]:
        key = read.topic, read.partition
        end_offsets[key] = max(end_offsets.get(key, -1), read.offset)
        read_offsets[read.client, *key] = max(read_offsets.get((read.client, *key), -1), read.offset)
    return all(read_offsets.get((client.client, *key), -1) == offset for client in events["CLIENT"] if client.text in FOLLOWING_ROLES
               for key, offset in end_offsets.items() if key[0] in client.topic.split(","))


def finish_history(cluster, is_epochlog=True, stall_limit_seconds=None):
    """Ends the load, reads every topic again, compares the replicas and checks the history."""
    reader = HistoryReader(cluster.directory)

    def has_every_writer_ended():
        events = reader.read_new_events()
        ended_clients = {event.client for event in events["DONE"] + events["FATAL"]}
        return all(event.client in ended_clients for event in events["CLIENT"] if event.text in ("producer", "transactions"))
    cluster.record_note("stop writing", "PHASE")
    (cluster.directory / "stop-writing").touch()
    cluster.expect_true(wait_until(has_every_writer_ended, 150, interval_seconds=1), "every producer has ended")
    # Retention would overtake the final scan, whose consumer has no protected group.
    for topic in (event.topic for event in reader.events["TOPIC"] if re.search(r"(^| )retention[.]ms=", event.text)):
        cluster.run_command("topic", "alter", topic, "--delete-config", "retention.ms", check=True)
    time.sleep(2)
    cluster.start_clients("java", specify_client("scan", "final", ",".join(event.topic for event in reader.events["TOPIC"]))).wait(300)
    wait_until(lambda: has_every_reader_caught_up(reader.read_new_events()), 60, interval_seconds=3)
    cluster.check_processors()
    (cluster.directory / "stop-reading").touch()
    wait_until(lambda: all(process.poll() is not None for process in cluster.client_processes), 10)
    cluster.record_note("checking")
    checker = Checker(reader.read_new_events())
    cluster.failures += checker.print_report()
    if stall_limit_seconds:
        stall_seconds = max(seconds for stalls in checker.measure_stalls().values() for seconds in stalls.values())
        cluster.expect_true(stall_seconds <= stall_limit_seconds, f"the longest stall is {stall_seconds:.1f} s, with stall_limit_seconds={stall_limit_seconds}")
    if is_epochlog:
        check_nodes(cluster)


def verify_replicas(cluster, topic):
    """Repeats the command after status 3, which means that a partition was in a compaction pass."""
    for _ in range(10):
        if (result := cluster.run_command("cluster", "verify", "--timeout", "120s", *(["--topic", topic] if topic else []))).returncode != 3:
            break
        time.sleep(3)
    return result


def check_nodes(cluster):
    result = cluster.run_command("cluster", "health", "--wait", "120s")
    cluster.expect_true(result.returncode == 0, f"cluster health: {result.stdout[-300:]}")
    with concurrent.futures.ThreadPoolExecutor(12) as executor:
        topics = sorted({topic for topic, _ in cluster.read_partitions()}) if len(cluster.brokers) > 10 else [None]
        for result in executor.map(lambda topic: verify_replicas(cluster, topic), topics):
            cluster.expect_true(result.returncode == 0, f"cluster verify: {result.stdout[-300:].strip()}")
    running_nodes = [node for node in cluster.nodes if node.process]
    print("metrics since each broker's last start:", {name: sum(node.read_metric(name) for node in running_nodes) for name in COUNTED_METRICS})
    for node in running_nodes:
        if node.process.poll() is not None:
            cluster.failures.append(f"node {node.node_id} exited by itself with status={node.process.returncode}")
        lines = re.findall(r"^.* ERROR .*|^\tat .*", node.log_path.read_text(errors="replace"), re.M)
        if lines := [line for line in lines if not any(text in line for text in cluster.expected_errors)]:
            cluster.expect_true(False, f"node {node.node_id} logged line_count={len(lines)} of errors and stack traces, first: {lines[0][:300]}")
