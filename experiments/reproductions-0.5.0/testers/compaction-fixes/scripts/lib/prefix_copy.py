"""Prepares a compacted partition whose returning replicas must copy the compacted range of a forced leader, broker 2."""
import signal
from elections import *
TOPIC, SIZE_MB = "balances", next((int(argument) for argument in sys.argv[1:] if argument.isdigit()), 200)


def read_balances(cluster):
    """Returns (offset, key, value) for the keys `account` and `closed`."""
    consumer = Consumer(get_client_settings(cluster, group_id="reader", enable_auto_commit=False, enable_partition_eof=True, socket_timeout_ms=30000))
    consumer.assign([TopicPartition(TOPIC, 0, -2)])
    records, deadline = [], time.monotonic() + 120
    while not ((message := consumer.poll(0.5)) is not None and message.error() and message.error().code() == KafkaError._PARTITION_EOF):
        assert time.monotonic() < deadline, "no end of the partition"
        if message is not None and not message.error() and message.key() in (b"account", b"closed"):
            records.append((message.offset(), message.key().decode(), message.value() and message.value().decode()))
    consumer.close()
    return records


def force_stale_leader(cluster, trailing_record_count=0, cleanup_policy="compact", isolates_broker=False):
    """Ends with broker 2 as the forced leader, with account=200 and the tombstone of closed, and with brokers 0 and 1 stopped.

    With `isolates_broker`, broker 0 keeps running, cut off from the other nodes."""
    cluster.start_nodes()
    cluster.create_topic(TOPIC, [[0, 1, 2]], {"cleanup.policy": "compact"})
    producer = Producer(get_client_settings(cluster, enable_idempotence=True, socket_timeout_ms=30000))
    send_records(producer, TOPIC, [("account", "100"), ("closed", "50")])
    for index in range(SIZE_MB * 10):
        producer.produce(TOPIC, os.urandom(100_000), f"other-{index}", 0)
        if index % 100 == 99:
            assert producer.flush(60) == 0
    wait_for_isr(cluster, TOPIC, [0, 1, 2])
    send_records(producer, TOPIC, [("account", "200"), ("closed", None), ("other", "1")])
    for index in range(trailing_record_count):
        producer.produce(TOPIC, os.urandom(100_000), f"trailing-{index}", 0)
    assert producer.flush(60) == 0
    wait_for_isr(cluster, TOPIC, [0, 1, 2])
    cluster.brokers[2].stop_process()
    wait_for_isr(cluster, TOPIC, [0, 1])
    send_records(producer, TOPIC, [("account", "300"), ("closed", "70"), ("last", "1")])
    # Stands for the later writes that make a pass due on the replicas that have them.
    assert cluster.run_command("topic", "alter", TOPIC, "--config", "max.compaction.lag.ms=1000", "--yes")[0] == 0
    assert wait_until(lambda: all(broker.read_metric("storage_compaction_passes_total") for broker in cluster.brokers[:2]) and len(read_balances(cluster)) == 2, 120, 2), "no compaction"
    assert cluster.run_command("topic", "alter", TOPIC, "--delete-config", "max.compaction.lag.ms", "--config", f"cleanup.policy={cleanup_policy}", "--yes")[0] == 0
    if isolates_broker:
        cluster.drop_packets(cluster.list_links(cluster.brokers[:1]))
    else:
        cluster.brokers[0].stop_process()
    cluster.brokers[1].stop_process()
    cluster.brokers[2].start_process()
    assert wait_until(lambda: cluster.brokers[2].read_partitions(TOPIC), 40)
    force_election(cluster, TOPIC)


def wait_for_copy_start(brokers):
    assert wait_until(lambda: all("Repaired partition" in broker.log_path.read_text() for broker in brokers), 60, 0.02), "no copy has begun"


def check_balances(cluster):
    wait_for_isr(cluster, TOPIC, [0, 1, 2])
    log_event(f"partition={cluster.brokers[2].read_partitions(TOPIC)[0]}")
    assert wait_until(lambda: cluster.run_command("cluster", "verify", "--topic", TOPIC, "--timeout", "60s")[0] == 0, 120, 2), "the replicas differ"
    for broker in cluster.brokers:
        log_event(f"broker {broker.node_id} has copied {re.findall(r'Repaired partition.*?offsets=(.*?), sizeBytes', broker.log_path.read_text())[-1:]}")
    records = read_balances(cluster)
    log_event(f"records={records}")
    actual = {key: value for key, value in {key: value for _, key, value in records}.items() if value is not None}
    if actual != {"account": "200"}:
        raise PromiseBroken(f"all replicas end with {actual}; the forced leader had account=200 and the tombstone of closed")
    return f"the keys are {actual}"


def select_releases():
    """With OLD_NODES, the nodes with those comma-separated IDs run 0.4.0. With UNFINALIZED, 0.4.0 creates the cluster, and all nodes are then upgraded."""
    old_ids = {int(text) for text in os.environ.get("OLD_NODES", "").split(",") if text}
    old_program = pathlib.Path(os.environ["EPOCHLOG_TEST_VERSION_4_RELEASE"]) / "bin/epochlog"
    start_process, start_nodes = Node.start_process, Cluster.start_nodes

    def start_selected_release(node):
        program = node.cluster.epochlog
        node.cluster.epochlog = old_program if node.node_id in old_ids else program
        start_process(node)
        node.cluster.epochlog = program

    def start_upgraded_nodes(cluster):
        program, cluster.epochlog = cluster.epochlog, old_program
        start_nodes(cluster)
        cluster.epochlog = program
        for node in cluster.nodes:
            node.stop_process(signal.SIGTERM)
        for node in cluster.nodes:
            node.start_process()
        assert wait_until(lambda: all(node.is_ready() for node in cluster.nodes), 120), "the upgraded nodes are not ready"
    if old_ids or os.environ.get("UNFINALIZED"):
        Node.start_process, Cluster.start_nodes = start_selected_release, start_upgraded_nodes


select_releases()
