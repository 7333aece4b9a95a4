"""Scenarios for damaged files, a forced election, a recreated topic and a copy of a cluster."""
import re, signal, subprocess, time
import faults
from cluster import Cluster, wait_until
from deletion_scenarios import find_leader, read_topic, write_records
from history import HistoryReader
from scenarios import SMALL_FILES, register_scenario
from workload import finish_history, specify_client, wait_for_first_events


@register_scenario(settings={"shard.count": 2, **SMALL_FILES})
def run_damage(cluster):
    """On two of three brokers, flips a bit in a quarter of the segments and deletes a twentieth, while producers write and consumers replay."""
    cluster.start_nodes()
    cluster.create_topic("events", 6)
    write_records(cluster, "events", 60000)
    cluster.start_clients("java", specify_client("producer", "write-java", "events"), specify_client("scans", "replay-java", "events", pause_ms=8000))
    for broker in cluster.random.sample(cluster.brokers, 2):
        def damage_segments():
            paths = [path for path in broker.data_directory.rglob("*.segment") if path.stat().st_size > 8192]
            damaged_paths = cluster.random.sample(paths, len(paths) * 3 // 10)
            for path in damaged_paths[:len(paths) // 20]:
                path.unlink()
            for path in damaged_paths[len(paths) // 20:]:
                content = bytearray(path.read_bytes())
                content[cluster.random.randrange(len(content))] ^= 16
                path.write_bytes(content)
            cluster.expect_true(damaged_paths, f"damaged {len(damaged_paths)} of {len(paths)} segments")
        faults.restart_with_changes(cluster, broker, "damaged segments", damage_segments)
        cluster.wait_for_recovery()
    time.sleep(15)
    cluster.expected_errors.append("RepairScheduler: Damaged data in")
    finish_history(cluster)


@register_scenario(broker_count=5)
def run_forced_election(cluster):
    """The elected replica has 1,000 of 3,000 records, and has missed two epochs. A consumer is at offset 3,000."""
    cluster.start_nodes()
    cluster.create_topic("events", 1)
    write_records(cluster, "events", 1000)
    cluster.start_clients("java", specify_client("tail", "tail-java", "events"))
    replicas = [cluster.brokers[node_id] for node_id in cluster.read_partitions()["events", 0].replicas]
    stale_broker = find_leader(cluster, "events", 0)
    stale_broker.stop_process()
    write_records(cluster, "events", 1000)
    faults.terminate_node(cluster, find_leader(cluster, "events", 0))
    write_records(cluster, "events", 1000)
    expected_values = sorted(value for _, _, value in read_topic(cluster, "events"))
    reader = HistoryReader(cluster.directory)
    wait_until(lambda: len(reader.read_new_events()["READ"]) == 3000, 60, "the consumer has not read 3,000 records")
    replicas.remove(stale_broker)
    for broker in replicas:
        broker.stop_process()
    stale_broker.start_process()
    time.sleep(10)
    cluster.expect_true(cluster.read_partitions()["events", 0].leader == -1, "the outdated replica is not elected by itself")
    wait_until(lambda: cluster.run_command("partition", "force-election", "events", "--accept-data-loss").returncode == 0, 60, "the forced election is refused", 2)
    for broker in replicas:
        broker.start_process()
    cluster.wait_for_recovery()
    write_records(cluster, "events", 500)
    wait_until(lambda: reader.read_new_events()["FATAL"], 60, "the consumer has got no error")
    message = reader.events["FATAL"][0].text
    cluster.expect_true(re.search(r"LogTruncationException.*events-0=OffsetAndMetadata\{offset=1000,", message) and len(reader.events["READ"]) == 3000, f"the consumer got {message}")
    cluster.expect_true(not any(1000 <= offset < 3000 for _, offset, _ in read_topic(cluster, "events")), "the removed offsets are not reused")
    for _ in range(2):
        cluster.run_command("quarantine", "restore", "--execute", check=True)
    records = read_topic(cluster, "events")
    cluster.expect_true(sorted(value for _, _, value in records[:1000] + records[1500:]) == expected_values, f"two runs of quarantine restore give record_count={len(records)}, each once")


@register_scenario()
def run_recreated_topic(cluster):
    """A broker returns on a disk from before the recreation. The group's members of three libraries keep running."""
    cluster.start_nodes()
    cluster.create_topic("events", 1)
    write_records(cluster, "events", 2000)
    for library in ("java", "librdkafka", "kafkajs"):
        cluster.start_clients(library, specify_client("member", f"read-{library}", "events"))
    wait_for_first_events(cluster)
    broker = find_leader(cluster, "events", 0)
    faults.kill_node(cluster, broker, 1)
    cluster.wait_for_recovery()
    cluster.run_command("topic", "delete", "events", "--purge", check=True)
    cluster.run_command("topic", "create", "events", "--partitions", 1, check=True)
    write_records(cluster, "events", 1000)
    faults.restore_old_disk(cluster, broker)
    cluster.wait_for_recovery()
    offsets = [offset for _, offset, _ in read_topic(cluster, "events")]
    cluster.expect_true(len(offsets) == 1000 and offsets[0] >= 2000, f"the successor has record_count={len(offsets)} from offset={offsets[0]}")
    reader = HistoryReader(cluster.directory)

    def count_unread_records():
        events = reader.read_new_events()
        return len({(client.client, ack.record_id) for client in events["CLIENT"] if client.text == "member" for ack in events["ACK"]} - {(read.client, read.record_id) for read in events["READ"]})
    wait_until(lambda: count_unread_records() == 0, 120, interval_seconds=1)
    cluster.expect_true(count_unread_records() == 0, f"the groups have missed record_count={count_unread_records()} of both topics")


def start_restored_copy(cluster, copy):
    """Backs up the brokers and restores them as `copy`, which reaches the bucket but no node of `cluster`."""
    faults.record_fault(cluster, "stop all brokers for a backup", faults.NO_CLIENT, cluster.brokers)
    for broker in cluster.brokers:
        broker.stop_process(signal.SIGTERM)
    for broker, copied_broker in zip(cluster.brokers, copy.brokers):
        subprocess.check_call(["cp", "-a", broker.data_directory, copied_broker.data_directory])
        broker.start_process()
    cluster.wait_for_recovery()
    time.sleep(10)
    copy.install_rules([f"ct mark {node.group_id} tcp dport {cluster.base_port}-{cluster.base_port + 299} reject with tcp reset" for node in copy.nodes])
    for broker in copy.brokers:
        broker.start_process()
    wait_until(lambda: all(broker.fetch_page("/health/live") for broker in copy.brokers), 60, "the copied brokers have not started")
    copy.controllers[0].write_config()
    wait_until(lambda: faults.run_recovery(copy).returncode == 0, 60, "cluster recover fails", 3)
    copy.controllers[0].start_process()
    # The brokers have new addresses, so the controller cannot know that their earlier processes have ended.
    wait_until(lambda: all(copy.run_command("broker", "declare-stopped", broker.node_id).returncode == 0 for broker in copy.brokers), 60, "declare-stopped fails", 2)
    copy.wait_for_recovery()


@register_scenario(controller_count=1, settings=SMALL_FILES)
def run_copy_on_same_bucket(cluster):
    """A restored backup runs beside the original, and each purges a tiered topic that the other still reads."""
    cluster.start_bucket()
    cluster.start_nodes()
    tier_settings = ["remote.storage.enable=true", "local.retention.ms=1000"]
    cluster.create_topic("archive", 2, *tier_settings)
    cluster.run_command("topic", "create", "other", "--partitions", 1, *(f"--config={setting}" for setting in tier_settings), check=True)
    subprocess.run([cluster.home / "bin/epochlog", "produce", "other", "--bootstrap-server", cluster.bootstrap_servers], check=True, text=True,
                   input="".join(f"{index:01000}\n" for index in range(3000)))
    cluster.start_clients("java", specify_client("producer", "write-java", "archive", rate=300))
    wait_for_first_events(cluster)
    expected_records = read_topic(cluster, "other")
    cluster.expect_true(sum(broker.read_metric("tiering_local_drops_total") for broker in cluster.brokers), "brokers have dropped local records")
    copy = Cluster(cluster.directory / "copy", cluster.base_port + 500, 0, controller_count=1, settings=cluster.settings)
    try:
        start_restored_copy(cluster, copy)
        copy.run_command("topic", "delete", "archive", "--purge", check=True)
        cluster.run_command("topic", "delete", "other", "--purge", check=True)
        for name, member in (("copy", copy), ("original", cluster)):
            result = member.run_command("cluster", "claim-bucket")
            cluster.expect_true(result.returncode, f"claim-bucket is refused on the {name}: {result.stdout}")
        time.sleep(45)
        for name, member in (("copy", copy), ("original", cluster)):
            result = member.run_command("cluster", "health")
            cluster.expect_true(result.returncode == 3 and "bucket" in result.stdout, f"the {name} is degraded: {result.stdout}")
        cluster.expect_true(read_topic(copy, "other") == expected_records, "the copy reads the topic that the original has purged")
    finally:
        copy.remove_processes_and_data()
    result = cluster.run_command("cluster", "claim-bucket")
    cluster.expect_true(result.returncode == 0, f"claim-bucket succeeds after the copy has stopped: {result.stdout}")
    cluster.expect_true(wait_until(lambda: sum(broker.read_metric("tiering_deleted_objects_total") for broker in cluster.brokers), 90), "the original deletes objects again")
    finish_history(cluster)
