"""Scenarios that delete and undelete topics, records and group offsets through faults."""
import json, re, shutil, signal, struct
import faults
from cluster import wait_until
from scenarios import SMALL_FILES, inject_faults, register_scenario
from workload import finish_history, specify_client, wait_for_first_events

EARLIEST_TIMESTAMP, LATEST_TIMESTAMP, OFFSET_OUT_OF_RANGE = -2, -1, 1
# A broker that is cut off from the controllers keeps its leaderships for this time, with outdated metadata.
SLOW_FAILURE_DETECTION = {"controller.broker.timeout.ms": 60000}


def encode_partition(topic, index):
    return struct.pack(">ih", 1, len(topic)) + topic.encode() + struct.pack(">ii", 1, index)


def list_offset(broker, topic, index, timestamp):
    """Returns the offset, or None after an error or a timeout."""
    try:
        error, _, offset = struct.unpack(">hqq", broker.send_request(2, 1, struct.pack(">i", -1) + encode_partition(topic, index) + struct.pack(">q", timestamp))[-18:])
        return None if error else offset
    except OSError:
        return None


def get_fetch_error(broker, topic, index, offset):
    try:
        response = broker.send_request(1, 4, struct.pack(">iiiib", -1, 100, 1, 4096, 0) + encode_partition(topic, index) + struct.pack(">qi", offset, 4096))
        return struct.unpack_from(">h", response, 22 + len(topic))[0]
    except OSError:
        return None


def find_leader(cluster, topic, index):
    return cluster.brokers[cluster.read_partitions()[topic, index].leader]


def delete_half_of_records(cluster, topic, index):
    leader = find_leader(cluster, topic, index)
    offset = list_offset(leader, topic, index, LATEST_TIMESTAMP) // 2
    start_offset, error = struct.unpack(">qh", leader.send_request(21, 0, encode_partition(topic, index) + struct.pack(">qi", offset, 2500))[-10:])
    cluster.expect_true((start_offset, error) == (offset, 0), f"DeleteRecords of {topic}-{index} to offset={offset}: error={error}")
    return offset


def write_records(cluster, topic, record_count, size=1000):
    cluster.start_clients("java", specify_client("producer", f"write-{topic}-{len(cluster.client_processes)}", topic, rate=20000, record_count=record_count, size=size, skew=1)).wait(180)


def commit_offsets(cluster, group, topic, offset):
    cluster.run_command("group", "reset-offsets", group, "--topic", topic, "--to-offset", offset, "--execute", check=True)


def fetch_offset(cluster, group, topic):
    """Returns the coordinator's committed offset for partition 0."""
    offsets = []

    def has_answer():
        for broker in cluster.brokers:
            response = broker.send_request(9, 1, struct.pack(">h", len(group)) + group.encode() + encode_partition(topic, 0))
            if response[-2:] == bytes(2):
                offsets.append(struct.unpack_from(">q", response, 18 + len(topic))[0])
        return offsets
    wait_until(has_answer, 30, f"no coordinator answers for group={group}")
    return offsets[0]


def read_topic(cluster, topic):
    output = cluster.run_command("consume", topic, "--from-beginning", "--until-end", "--json", check=True).stdout
    return sorted((record["partition"], record["offset"], json.dumps(record["value"])) for record in map(json.loads, re.findall(r"^\{.*", output, re.M)))


def isolate_from_controllers(cluster, brokers):
    ports = ", ".join(str(node.peer_port) for node in cluster.controllers)
    cluster.install_rules([f"ct mark {broker.group_id} tcp {direction} {{ {ports} }} drop" for broker in brokers for direction in ("sport", "dport")])


@register_scenario(settings={"shard.count": 2, **SMALL_FILES})
def run_undelete(cluster):
    """Deletes a local and a tiered topic, records and a group under load, and restores each after a broker has lost data."""
    cluster.start_bucket()
    cluster.start_nodes()
    cluster.create_topic("events", 6)
    cluster.create_topic("archive", 3, "remote.storage.enable=true", "local.retention.ms=3000")
    topics = "events,archive"
    cluster.start_clients("java", specify_client("producer", "write-java", topics, rate=400), specify_client("transactions", "transactions-java", topics),
                          specify_client("member", "classic-java", topics), specify_client("member", "kip848-java", topics, group__protocol="consumer"))
    cluster.start_clients("librdkafka", specify_client("producer", "write-librdkafka", topics, rate=200), specify_client("member", "classic-librdkafka", topics))
    wait_for_first_events(cluster)
    for topic in topics.split(","):
        offset = delete_half_of_records(cluster, topic, 0)
        inject_faults(cluster, [lambda: faults.empty_all_disks(cluster, find_leader(cluster, topic, 0))])
        cluster.expect_true(list_offset(find_leader(cluster, topic, 0), topic, 0, EARLIEST_TIMESTAMP) == offset, f"the records of {topic} are still deleted")
        cluster.run_command("topic", "undelete-records", topic, check=True)
        cluster.expect_true(list_offset(find_leader(cluster, topic, 0), topic, 0, EARLIEST_TIMESTAMP) == 0, f"the earliest offset of {topic} is 0")
    commit_offsets(cluster, "stopped", "events", 17)
    commit_offsets(cluster, "deleted", "events", 23)
    cluster.run_command("group", "delete", "deleted", check=True)
    cluster.limited_clients = faults.NO_CLIENT
    faults.record_fault(cluster, "delete both topics")
    for topic in topics.split(","):
        cluster.run_command("topic", "delete", topic, check=True)
    faults.restore_old_disk(cluster, cluster.random.choice(cluster.brokers))
    cluster.wait_for_recovery()
    cluster.expect_true(fetch_offset(cluster, "stopped", "events") == 17, "a hidden topic keeps its committed offset, so that a new consumer skips nothing after an undeletion")
    for topic in topics.split(","):
        cluster.run_command("topic", "undelete", topic, check=True)
    cluster.limited_clients = ".*"
    inject_faults(cluster, [lambda: faults.kill_node(cluster, cluster.random.choice(cluster.brokers), 2)])
    cluster.expect_true(fetch_offset(cluster, "deleted", "events") == -1, "the deleted group has no offset")
    cluster.run_command("group", "undelete", "deleted", check=True)
    offsets = [fetch_offset(cluster, group, "events") for group in ("stopped", "deleted")]
    cluster.expect_true(offsets == [17, 23], f"the groups have their offsets={offsets} again")
    finish_history(cluster)


@register_scenario(settings=SLOW_FAILURE_DETECTION)
def run_undelete_records_at_lagging_leader(cluster):
    """Once the command has succeeded, no broker may report the previous earliest offset."""
    cluster.start_nodes()
    cluster.create_topic("events", 1)
    write_records(cluster, "events", 1000)
    delete_half_of_records(cluster, "events", 0)
    leader = find_leader(cluster, "events", 0)
    other_servers = ",".join(f"127.0.0.1:{broker.kafka_port}" for broker in cluster.brokers if broker != leader)
    faults.record_fault(cluster, f"isolate {leader.node_id} from the controllers", failed_nodes=[leader])
    isolate_from_controllers(cluster, [leader])
    result = cluster.run_command("topic", "undelete-records", "events", bootstrap_servers=other_servers)
    answers = [(list_offset(broker, "events", 0, EARLIEST_TIMESTAMP), get_fetch_error(broker, "events", 0, 0)) for broker in cluster.brokers]
    is_current = all(offset in (None, 0) and error != OFFSET_OUT_OF_RANGE for offset, error in answers)
    cluster.expect_true(is_current or result.returncode != 0, f"status={result.returncode} with earliest offsets and Fetch errors {answers}: {result.stdout[-300:]}")
    cluster.install_rules([])
    if result.returncode:
        cluster.record_note(f"repeated: {cluster.run_command('topic', 'undelete-records', 'events').stdout}")
    finish_history(cluster)


@register_scenario(settings=SLOW_FAILURE_DETECTION)
def run_undelete_as_with_recovery(cluster):
    """Only the group's coordinator learns of `undelete --as`. It and all controllers then lose their disks."""
    cluster.start_nodes()
    cluster.run_command("topic", "create", "events", "--partitions", 1, check=True)
    write_records(cluster, "events", 1000)
    expected_records = read_topic(cluster, "events")
    commit_offsets(cluster, "billing", "events", 400)
    coordinator = cluster.find_coordinator("billing")
    cluster.run_command("topic", "delete", "events", check=True)
    isolate_from_controllers(cluster, [broker for broker in cluster.brokers if broker != coordinator])
    result = cluster.run_command("topic", "undelete", "events", "--as", "restored", "--timeout", "8s", bootstrap_servers=f"127.0.0.1:{coordinator.kafka_port}")
    cluster.record_note(f"undelete --as: status={result.returncode} {result.stdout[-300:]}")
    coordinator.stop_process()
    shutil.rmtree(coordinator.data_directory)
    for node in cluster.controllers:
        node.process.send_signal(signal.SIGSTOP)
    coordinator.start_process()
    wait_until(lambda: coordinator.fetch_page("/health/live"), 60, "the emptied broker has not started")
    faults.lose_all_controllers(cluster)
    cluster.install_rules([])
    cluster.wait_for_recovery()
    if ("restored", 0) not in cluster.read_partitions():
        cluster.record_note("the recovery has undone the command")
        cluster.run_command("topic", "undelete", "events", "--as", "restored", check=True)
    cluster.expect_true(read_topic(cluster, "restored") == expected_records, f"the topic has its record_count={len(expected_records)}")
    offset = fetch_offset(cluster, "billing", "restored")
    cluster.expect_true(offset == 400, f"the group has offset={offset}, expected 400")


@register_scenario()
def run_health_with_hidden_topic(cluster):
    """Replaces each disk with a slow one as soon as `cluster health --wait` permits, while a topic is hidden."""
    cluster.start_nodes()
    cluster.create_topic("events", 3)
    write_records(cluster, "events", 20000, size=10000)
    cluster.run_command("topic", "delete", "events", check=True)
    for broker in cluster.brokers:
        broker.set_disk_delay(100)
        faults.empty_all_disks(cluster, broker)
        result = cluster.run_command("cluster", "health", "--wait", "240s")
        partition_count = sum(node.read_metric("under_replicated_partitions") for node in cluster.brokers)
        cluster.expect_true(result.returncode == 0 and partition_count == 0, f"health status={result.returncode} with under_replicated_partitions={partition_count}")
        broker.set_disk_delay(0)
    cluster.run_command("topic", "undelete", "events", check=True)
    cluster.wait_for_recovery(60)
    finish_history(cluster)
