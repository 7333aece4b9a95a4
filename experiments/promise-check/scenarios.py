"""Scenarios that record the standard load through faults."""
import time
import faults
from workload import finish_history, specify_client, start_standard_load, wait_for_first_events

SCENARIOS, DEFAULT_NAMES = {}, []
SMALL_FILES = {"storage.checkpoint.interval.bytes": 1 << 20, "storage.segment.bytes": 1 << 18, "storage.cache.bytes": 1 << 24}


def register_scenario(is_default=True, **cluster_options):
    def add_scenario(function):
        name = function.__name__.removeprefix("run_").replace("_", "-")
        SCENARIOS[name] = function, cluster_options
        if is_default:
            DEFAULT_NAMES.append(name)
        return function
    return add_scenario


def inject_faults(cluster, injections):
    """Calls each function, and waits for the recovery and for leadership to return. Without a recovery, the history is checked with no further fault."""
    for inject_fault in injections:
        inject_fault()
        try:
            cluster.wait_for_recovery()
        except TimeoutError:
            finish_history(cluster)
            raise
        time.sleep(9)


def shuffle_broker_faults(cluster, *functions):
    return [lambda function=function: function(cluster, cluster.random.choice(cluster.brokers)) for function in cluster.random.sample(functions, len(functions))]


@register_scenario()
def run_single_faults(cluster):
    """Default node settings. One broker or the active controller fails at a time."""
    cluster.start_nodes()
    start_standard_load(cluster)
    inject_faults(cluster, shuffle_broker_faults(cluster, faults.kill_node, faults.pause_node, faults.isolate_from_nodes, faults.isolate_from_all, faults.drop_responses,
                                                 faults.empty_all_disks, faults.restore_old_disk, faults.terminate_node))
    inject_faults(cluster, [lambda function=function: function(cluster, faults.find_active_controller(cluster)) for function in (faults.pause_node, faults.empty_all_disks)])
    finish_history(cluster)


@register_scenario(broker_count=4, disk_count=2, settings={"shard.count": 2, **SMALL_FILES})
def run_shards_and_tiers(cluster):
    """Two disks per broker, small files and a bucket. Ends with a third shard and a rebalance during a kill."""
    cluster.start_bucket()
    cluster.start_nodes()
    start_standard_load(cluster)
    inject_faults(cluster, [*shuffle_broker_faults(cluster, faults.pause_node, faults.isolate_from_nodes, faults.drop_responses, faults.empty_all_disks, faults.empty_last_disk,
                                                   faults.restore_old_last_disk, faults.crash_during_truncation),
                            lambda: faults.pause_bucket(cluster)])
    cluster.settings["shard.count"] = 3
    inject_faults(cluster, [lambda: faults.terminate_node(cluster, cluster.brokers[0])])
    rebalance = cluster.start_process("rebalance", [cluster.home / "bin/epochlog", "cluster", "rebalance", "--execute", "--bootstrap-server", cluster.bootstrap_servers])
    time.sleep(3)
    faults.kill_node(cluster, cluster.random.choice(cluster.brokers), 3)
    cluster.record_note(f"cluster rebalance: status={rebalance.wait(180)}")
    cluster.wait_for_recovery()
    finish_history(cluster)


@register_scenario(settings={"shard.count": 2, **SMALL_FILES})
def run_outages(cluster):
    """Several nodes fail at once, with two shards and a bucket."""
    cluster.start_bucket()
    cluster.start_nodes()
    start_standard_load(cluster)
    old_broker = cluster.random.choice(cluster.brokers)
    inject_faults(cluster, [lambda: faults.kill_node(cluster, old_broker, 2), lambda: faults.leave_one_replica(cluster),
                            lambda: faults.restore_old_disk(cluster, faults.find_active_controller(cluster)), lambda: faults.reboot_all_nodes(cluster, old_broker),
                            lambda: faults.lose_all_controllers(cluster), lambda: faults.empty_all_disks(cluster, cluster.random.choice(cluster.brokers))])
    finish_history(cluster)


def run_brief_failures(cluster, led_partition_count):
    cluster.start_nodes()
    wide_topics = [f"wide{index}" for index in range(len(cluster.brokers) // 3)]
    for topic in wide_topics:
        cluster.create_topic(topic, 3 * led_partition_count)
    cluster.create_topic("three", 4)
    cluster.create_topic("six", 4, replication_factor=6)
    cluster.wait_for_recovery(300)
    for index, topic in enumerate(wide_topics):
        library, other_library = ("java", "librdkafka") if index % 3 else ("librdkafka", "java")
        cluster.start_clients(library, specify_client("producer", f"write-{topic}-{library}", topic, rate=250, size=500, skew=1 + index % 2))
        cluster.start_clients(other_library, *[specify_client("member", f"read-{topic}-{other_library}", topic, group__protocol=("classic", "consumer")[index % 2])] * 2)
    cluster.start_clients("java", *(specify_client("producer", f"write-{topic}{index}-java", topic, rate=60, size=300, skew=3) for topic in ("three", "six") for index in range(2)),
                          specify_client("tail", "tail-java", "three,six"))
    start_standard_load(cluster)
    inject_faults(cluster, [*[lambda: faults.kill_node(cluster, faults.find_busiest_leader(cluster))] * 2,
                            lambda: faults.move_leadership_rapidly(cluster, "three", False), lambda: faults.move_leadership_rapidly(cluster, "six", True),
                            *[lambda: faults.crash_during_truncation(cluster, faults.find_busiest_leader(cluster))] * 2])
    finish_history(cluster)


@register_scenario(broker_count=30, settings={"shard.count": 2, **SMALL_FILES}, jvm_options="-Xmx640m -XX:ActiveProcessorCount=2")
def run_thirty_brokers(cluster):
    """The three failures of scale, on 30 brokers with two shards and 450 led partitions each."""
    run_brief_failures(cluster, 450)


@register_scenario(broker_count=7, settings={"shard.count": 2, **SMALL_FILES}, jvm_options="-Xmx640m -XX:ActiveProcessorCount=2")
def run_seven_brokers(cluster):
    """The same failures on a cluster that fits six cores."""
    run_brief_failures(cluster, 100)


@register_scenario(broker_count=4, settings={"controller.broker.timeout.ms": 300, "broker.controller.timeout.ms": 300, "broker.heartbeat.interval.ms": 30, "replication.stall.timeout.ms": 500})
def run_four_leaders_in_two_seconds(cluster):
    """With three replicas. Each change waits for controller.broker.timeout.ms, so its default of 1 s allows four changes in 3 s."""
    cluster.start_nodes()
    cluster.create_topic("three", 4)
    cluster.start_clients("java", specify_client("producer", "write-java", "three", rate=300, skew=3), specify_client("tail", "tail-java", "three"), specify_client("member", "classic-java", "three"))
    cluster.start_clients("librdkafka", specify_client("producer", "write-librdkafka", "three", rate=300, skew=3), specify_client("member", "classic-librdkafka", "three"))
    wait_for_first_events(cluster)
    sequences = []
    inject_faults(cluster, [lambda: sequences.append(faults.move_leadership_rapidly(cluster, "three", False))] * 5)
    rapid_count = sum(len(times) == 4 and times[-1] - times[0] <= 2 for times in sequences)
    cluster.expect_true(rapid_count, f"rapid_count={rapid_count} of {len(sequences)} sequences had four changes within 2 s")
    finish_history(cluster)
