"""Scenarios of the core tester."""
import time, faults
from scenarios import *
from workload import *


@register_scenario(broker_count=4, controller_count=1, jvm_options="-Xmx640m -XX:TieredStopAtLevel=1")
def run_silent(cluster):
    """Clients with config/clients, while one machine at a time is cut off."""
    cluster.start_nodes()
    cluster.create_topic("plain", 12); cluster.create_topic("debits", 4); cluster.create_topic("credits", 4)
    java, rd = read_shipped_settings(cluster, "java"), read_shipped_settings(cluster, "librdkafka")
    cluster.start_clients("java", specify_client("producer", "w-java", "plain", rate=50, **java),
        *[specify_client("transactions", f"t{i}-java", "debits,credits", **java) for i in range(3)],
        *[specify_client("member", f"m{i}-java", "plain", **java) for i in (0, 0, 1, 2)],
        *[specify_client("tail", f"rack{i}-java", "plain", client__rack=f"rack-{i}", **java) for i in range(3)],
        specify_client("tail", "tail-txn-java", "debits,credits", **java),
        specify_client("observer", "offsets-java", "plain,debits", groups="offsets-java,t0-java", **java))
    cluster.start_clients("librdkafka", specify_client("producer", "w-rd", "plain", rate=50, **rd),
        *[specify_client("transactions", f"t{i}-rd", "debits,credits", **rd) for i in range(3)],
        *[specify_client("member", f"m{i}-rd", "plain", **rd) for i in (0, 0, 1, 2)])
    wait_for_first_events(cluster)
    inject_faults(cluster, [lambda broker=broker: isolate_for(cluster, broker, 14) for broker in cluster.brokers + cluster.brokers[:2]])
    finish_history(cluster)


def isolate_for(cluster, node, seconds):
    faults.record_fault(cluster, f"isolate {node.node_id} from all")
    cluster.isolate_nodes([node], includes_clients=True)
    time.sleep(seconds)
    faults.record_fault(cluster, f"heal {node.node_id}")
    cluster.isolate_nodes([])


import shutil, signal, struct, json, subprocess


def recover_after_outage(cluster, wipes_proofs=True):
    faults.record_fault(cluster, "kill all nodes, empty all controllers, cluster recover")
    for node in cluster.nodes:
        node.process.send_signal(signal.SIGSTOP)
    for node in cluster.nodes:
        node.stop_process()
        if wipes_proofs:
            shutil.rmtree(node.proof_directory, ignore_errors=True)
    for node in cluster.controllers:
        shutil.rmtree(node.data_directory)
    for node in cluster.brokers:
        node.start_process()
    time.sleep(5)
    wait_until(lambda: faults.run_recovery(cluster).returncode == 0, 60, "cluster recover failed", 2)
    for node in cluster.controllers:
        node.start_process()


def start_small_load(cluster):
    tier = ["remote.storage.enable=true", "local.retention.ms=3000"]
    cluster.create_topic("plain", 4); cluster.create_topic("archive", 4, *tier); cluster.create_topic("debits", 4, *tier); cluster.create_topic("credits", 4)
    cluster.create_topic("balances", 4, "cleanup.policy=compact", "delete.retention.ms=15000", "max.compaction.lag.ms=4000", "min.cleanable.dirty.ratio=0.1")
    cluster.create_topic("expiring", 4, "retention.ms=5000")
    cluster.run_command("group", "protect", "protected-pausing", "--topic", "expiring", check=True)
    java, rd = read_shipped_settings(cluster, "java"), read_shipped_settings(cluster, "librdkafka")
    cluster.start_clients(
        "java", specify_client("producer", "write-java", "plain,archive", rate=60), specify_client("producer", "write-tuned-java", "plain,expiring", rate=30, **java),
        specify_client("producer", "write-keys-java", "balances", rate=40, key_count=300, size=200),
        specify_client("transactions", "transactions-java", "debits,credits"),
        specify_client("transactions", "transactions-keys-java", "balances", key_count=300, size=200),
        specify_client("tail", "tail-java", "plain,archive"),
        specify_client("tail", "rack-tail-java", "plain,archive,debits,credits", client__rack="rack-0"),
        specify_client("scans", "rack-replay-java", "archive,debits,credits", pause_ms=30000, client__rack="rack-1"),
        specify_client("member", "churning-kip848-java", "plain,debits", group__protocol="consumer", auto__offset__reset="earliest", lifetime_ms=15000),
        specify_client("scans", "table-java", "balances", pause_ms=5000, client__rack="rack-2"),
        specify_client("observer", "offsets-java", "plain,archive,debits,balances,expiring", groups="offsets-java,transactions-java,transactions-librdkafka"))
    cluster.start_clients(
        "librdkafka", specify_client("producer", "write-librdkafka", "plain,archive", rate=30),
        specify_client("transactions", "transactions-librdkafka", "debits,credits"), specify_client("transactions", "transactions2-librdkafka", "debits,credits"),
        specify_client("member", "read-transactions-librdkafka", "debits,credits", group__protocol="consumer"),
        specify_client("member", "read-tuned-librdkafka", "plain", **rd), specify_client("member", "protected-pausing", "expiring", pause_ms=12000))
    cluster.start_clients("kafka-python", specify_client("producer", "write-kafka-python", "plain", rate=10), specify_client("member", "read-kafka-python", "plain,debits"))
    cluster.start_clients("kafkajs", specify_client("producer", "write-kafkajs", "plain", rate=10), specify_client("member", "read-kafkajs", "plain,debits"))
    wait_for_first_events(cluster)


@register_scenario(broker_count=3, controller_count=1, settings=SMALL_FILES, jvm_options="-Xmx640m -XX:TieredStopAtLevel=1")
def run_gaps(cluster):
    """Restore gaps without any loss, and faults after them."""
    cluster.start_bucket(); cluster.start_nodes(); start_small_load(cluster)
    b = cluster.brokers
    inject_faults(cluster, [lambda: recover_after_outage(cluster), lambda: faults.empty_all_disks(cluster, b[0]), lambda: faults.kill_node(cluster, b[1], 3),
                            lambda: recover_after_outage(cluster), lambda: recover_after_outage(cluster), lambda: faults.empty_all_disks(cluster, b[2]), lambda: faults.kill_node(cluster, b[0], 3)])
    finish_history(cluster)


def cut_links(cluster, pairs):
    rules = []
    for sender, receiver in pairs:
        rules += [f"ct mark {sender.group_id} tcp dport {receiver.peer_port} drop", f"ct mark {receiver.group_id} tcp sport {sender.peer_port} drop"]
    cluster.install_rules(rules)


def inject_partial_fault(cluster, node, kind):
    faults.record_fault(cluster, f"{kind} {node.node_id}")
    others = [n for n in cluster.nodes if n is not node]
    both = lambda nodes: [p for n in nodes if n is not node for p in ((n, node), (node, n))]
    active = faults.find_active_controller(cluster)
    if kind == "disk":
        node.set_disk_delay(12000)
    elif kind == "with-controller":
        cluster.isolate_nodes([node, active], includes_clients=True)
    else:
        cut_links(cluster, {"inbound": [(n, node) for n in others], "outbound": [(node, n) for n in others], "controllers": both(cluster.controllers), "brokers": both(cluster.brokers),
                            "active": both([active]), "one-link": both([next(b for b in cluster.brokers if b is not node)]), "all-nodes": both(others)}[kind])
    time.sleep(12)
    faults.record_fault(cluster, f"heal {node.node_id}")
    node.set_disk_delay(0)
    cluster.install_rules([])


@register_scenario(broker_count=4, controller_count=3, jvm_options="-Xmx640m -XX:TieredStopAtLevel=1")
def run_partial(cluster):
    cluster.start_nodes()
    cluster.create_topic("plain", 12); cluster.create_topic("debits", 4); cluster.create_topic("credits", 4)
    for tag, java, rd in ("tuned", read_shipped_settings(cluster, "java"), read_shipped_settings(cluster, "librdkafka")), ("def", {}, {}):
        cluster.start_clients("java", specify_client("producer", f"w-{tag}-java", "plain", rate=25, skew=1, **java),
            specify_client("transactions", f"t-{tag}-java", "debits,credits", **java),
            specify_client("member", f"m-{tag}-java", "plain", **java),
            *[specify_client("tail", f"rack{i}-{tag}-java", "plain", client__rack=f"rack-{i}", **java) for i in range(3)],
            specify_client("tail", f"tail-txn-{tag}-java", "debits,credits", **java))
        cluster.start_clients("librdkafka", specify_client("producer", f"w-{tag}-rd", "plain", rate=25, skew=1, **rd),
            specify_client("transactions", f"t-{tag}-rd", "debits,credits", **rd), specify_client("member", f"m-{tag}-rd", "plain", **rd))
    wait_for_first_events(cluster)
    inject_faults(cluster, [lambda kind=kind: inject_partial_fault(cluster, cluster.random.choice(cluster.brokers), kind) for kind in
                            os.environ.get("KINDS", "inbound outbound controllers brokers one-link disk all-nodes with-controller").split()])
    finish_history(cluster)
import os


from cluster import Node


@register_scenario(broker_count=3, controller_count=3, jvm_options="-Xmx640m -XX:TieredStopAtLevel=1")
def run_growth(cluster):
    cluster.start_nodes()
    cluster.create_topic("plain", 6); cluster.create_topic("debits", 4)
    cluster.start_clients("java", specify_client("producer", "w-java", "plain", rate=40), specify_client("transactions", "t-java", "debits"),
        specify_client("member", "m-java", "plain,debits"), specify_client("observer", "offsets-java", "plain,debits", groups="offsets-java,t-java"))
    wait_for_first_events(cluster)
    originals, added = list(cluster.controllers), [Node(cluster, 1003 + i, 93 + i) for i in range(2)]
    cluster.controllers = originals + added
    for node in added:
        node.start_process()
    cluster.nodes = cluster.nodes + added
    cluster.controllers = originals
    time.sleep(6)
    active = faults.find_active_controller(cluster)
    arguments = ["cluster", "add-controllers", "--controllers", ",".join(f"{n.node_id}@127.0.0.1:{n.peer_port}" for n in added)]
    size = active.log_path.stat().st_size
    process = cluster.start_process("add", [cluster.home / "bin/epochlog", *arguments, "--bootstrap-server", cluster.bootstrap_servers])
    wait_until(lambda: b"1003" in active.log_path.read_bytes()[size:], 20, interval_seconds=0.005)
    faults.kill_node(cluster, active, 1)
    cluster.record_note(f"add: {process.wait(200)} {cluster.run_command(*arguments).stdout}")
    cluster.wait_for_recovery()

    def restart(node):
        cluster.controllers = originals + added if node in added else originals
        node.start_process()
    for dead in originals[:2], [originals[2], added[0]]:
        faults.record_fault(cluster, f"kill {[n.node_id for n in dead]}, restart the others with the earlier configuration")
        for node in originals + added:
            node.stop_process()
        for node in originals + added:
            if node not in dead:
                restart(node)
        cluster.controllers = [n for n in originals + added if n not in dead]
        cluster.record_note(f"active {faults.find_active_controller(cluster).node_id}")
        time.sleep(3)
        cluster.controllers = originals
        faults.kill_node(cluster, cluster.brokers[dead[0].node_id % 3], 3)
        cluster.expect_true(wait_until(lambda: all(b.is_ready() for b in cluster.brokers), 60), "brokers are ready")
        cluster.create_topic(f"new{dead[0].node_id}", 1)
        faults.record_fault(cluster, "start the dead controllers, one empty")
        shutil.rmtree(dead[0].data_directory)
        for node in dead:
            restart(node)
        cluster.wait_for_recovery(60)
    finish_history(cluster)
