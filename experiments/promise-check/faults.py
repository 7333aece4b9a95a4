"""Faults. Each function injects one, removes it, and leaves the cluster to recover."""
import collections, concurrent.futures, shutil, signal, subprocess, time
from cluster import wait_until


# P5 covers the failure of one broker. Clients need the settings of config/clients only for one that is silent towards them.
TUNED_CLIENTS, NO_CLIENT = ".*tuned.*", "-"


def record_fault(cluster, text, limited_clients="", failed_nodes=()):
    """Call it before the fault. Also records each KafkaJS group whose coordinator is one of failed_nodes."""
    groups = [group for group in cluster.kafkajs_groups if failed_nodes and cluster.find_coordinator(group) in failed_nodes]
    cluster.record_note(text, "FAULT", limited_clients)
    for group in groups:
        cluster.record_event("COORDINATOR_FAILURE", group)


def kill_node(cluster, node, down_seconds=8):
    """Also saves a copy of the node's disks for restore_old_disk."""
    record_fault(cluster, f"kill {node.node_id}", failed_nodes=[node])
    node.stop_process()
    copy_directory = cluster.directory / f"data-copy-{node.node_id}"
    if not copy_directory.exists():
        subprocess.check_call(["cp", "-a", node.data_directory, copy_directory])
    time.sleep(down_seconds)
    node.start_process()


def terminate_node(cluster, node, down_seconds=0):
    record_fault(cluster, f"terminate {node.node_id}", failed_nodes=[node])
    node.stop_process(signal.SIGTERM)
    time.sleep(down_seconds)
    node.start_process()


def pause_node(cluster, node):
    record_fault(cluster, f"pause {node.node_id}", failed_nodes=[node])
    node.process.send_signal(signal.SIGSTOP)
    time.sleep(8)
    node.process.send_signal(signal.SIGCONT)


def isolate_from_nodes(cluster, node):
    record_fault(cluster, f"isolate {node.node_id} from nodes", failed_nodes=[node])
    cluster.isolate_nodes([node])
    time.sleep(8)
    cluster.isolate_nodes([])


def isolate_from_all(cluster, node):
    record_fault(cluster, f"isolate {node.node_id} from nodes and clients", TUNED_CLIENTS, failed_nodes=[node])
    cluster.isolate_nodes([node], includes_clients=True)
    time.sleep(8)
    cluster.isolate_nodes([])


def disconnect_in_turn(cluster):
    brokers = cluster.random.sample(cluster.brokers, 4)
    record_fault(cluster, f"disconnect {[broker.node_id for broker in brokers]} in turn", failed_nodes=brokers)
    for broker in brokers:
        cluster.isolate_nodes([broker], "reject with tcp reset")
        time.sleep(cluster.random.uniform(0.3, 0.9))
    cluster.isolate_nodes([])


def pause_repeatedly(cluster, duration_seconds):
    """Each broker independently runs for up to 5 s and is paused for up to 2.2 s, as on an overloaded host."""
    record_fault(cluster, f"pause all brokers at random for {duration_seconds} s", NO_CLIENT, cluster.brokers)
    end_seconds = time.monotonic() + duration_seconds

    def pause_broker(broker):
        while time.monotonic() < end_seconds:
            time.sleep(cluster.random.uniform(0, 5))
            broker.process.send_signal(signal.SIGSTOP)
            time.sleep(cluster.random.uniform(0.2, 2.2))
            broker.process.send_signal(signal.SIGCONT)
    with concurrent.futures.ThreadPoolExecutor(len(cluster.brokers)) as executor:
        list(executor.map(pause_broker, cluster.brokers))


def drop_responses(cluster, node):
    """The broker stores batches whose acknowledgements never arrive, so their producers retry at the next leader."""
    record_fault(cluster, f"drop responses of {node.node_id}, then kill it", failed_nodes=[node])
    cluster.install_rules([f"tcp sport {node.kafka_port} meta length > 70 drop"])
    time.sleep(1)
    node.stop_process()
    time.sleep(0.3)
    cluster.install_rules([])
    time.sleep(4)
    node.start_process()


def restart_with_changes(cluster, node, description, change_files):
    record_fault(cluster, f"kill {node.node_id}, {description}", failed_nodes=[node])
    node.stop_process()
    change_files()
    time.sleep(3)
    node.start_process()


def empty_all_disks(cluster, node):
    restart_with_changes(cluster, node, "empty disks", lambda: shutil.rmtree(node.data_directory))


def empty_last_disk(cluster, node):
    def replace_disk():
        shard_names = [path.name for path in node.disks[-1].glob("shard-*") if path.is_dir()]
        shutil.rmtree(node.disks[-1])
        node.disks[-1].mkdir()
        for shard_name in shard_names:
            (node.disks[-1] / f"{shard_name}.replaced").touch()
    restart_with_changes(cluster, node, "last disk empty", replace_disk)


def restore_old_disk(cluster, node, is_last_disk_only=False):
    copy_directory = cluster.directory / f"data-copy-{node.node_id}"
    if not copy_directory.exists():
        kill_node(cluster, node, 2)
        cluster.wait_for_recovery()
        time.sleep(8)

    def restore_files():
        for disk in node.disks[-1:] if is_last_disk_only else node.disks:
            shutil.rmtree(disk)
            (copy_directory / disk.name).rename(disk)
        shutil.rmtree(copy_directory)
    node.expected_errors.append("the disk was restored, or has lost writes")
    restart_with_changes(cluster, node, "last disk old" if is_last_disk_only else "old disks", restore_files)


def restore_old_last_disk(cluster, node):
    restore_old_disk(cluster, node, is_last_disk_only=True)


def pause_bucket(cluster):
    record_fault(cluster, "pause the bucket")
    cluster.bucket_process.send_signal(signal.SIGSTOP)
    time.sleep(12)
    cluster.bucket_process.send_signal(signal.SIGCONT)


def reboot_all_nodes(cluster, old_broker=None):
    """Deleted proofs make the restart count as a reboot. Unsynced writes survive, unlike in a power loss."""
    record_fault(cluster, "reboot all nodes" + (f", {old_broker.node_id} on old disks" if old_broker else ""), NO_CLIENT, cluster.brokers)
    for node in cluster.nodes:
        node.stop_process()
        shutil.rmtree(node.proof_directory, ignore_errors=True)
    if old_broker:
        shutil.rmtree(old_broker.data_directory)
        (cluster.directory / f"data-copy-{old_broker.node_id}").rename(old_broker.data_directory)
    for node in cluster.nodes:
        node.start_process()


def leave_one_replica(cluster):
    """Pauses one of three brokers and kills another."""
    paused_broker, killed_broker = cluster.random.sample(cluster.brokers, 2)
    record_fault(cluster, f"pause {paused_broker.node_id} and kill {killed_broker.node_id}", NO_CLIENT, [paused_broker, killed_broker])
    paused_broker.process.send_signal(signal.SIGSTOP)
    killed_broker.stop_process()
    time.sleep(0.1)
    start_micros = time.monotonic_ns() // 1000
    time.sleep(8)
    cluster.record_event("UNWRITABLE", number=start_micros)
    paused_broker.process.send_signal(signal.SIGCONT)
    killed_broker.start_process()


def run_recovery(cluster):
    brokers = ",".join(f"{broker.node_id}@127.0.0.1:{broker.peer_port}" for broker in cluster.brokers)
    result = subprocess.run([cluster.home / "bin/epochlog", "cluster", "recover", "--config", cluster.controllers[0].config_path, "--brokers", brokers],
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, group=cluster.controllers[0].group_id)
    cluster.record_note(f"cluster recover: status={result.returncode} {result.stdout[-400:]}")
    return result


def lose_all_controllers(cluster):
    record_fault(cluster, "empty all controllers, cluster recover")
    for node in cluster.controllers:
        node.stop_process()
        shutil.rmtree(node.data_directory)
    run_recovery(cluster).check_returncode()
    for node in cluster.controllers:
        node.start_process()


def find_active_controller(cluster):
    def list_active_controllers():
        return [node for node in cluster.controllers if node.read_metric("controller_active")]
    wait_until(list_active_controllers, 60, "no controller is active")
    return list_active_controllers()[0]


def find_busiest_leader(cluster):
    leader_id, partition_count = collections.Counter(state.leader for state in cluster.read_partitions().values()).most_common(1)[0]
    cluster.record_note(f"broker {leader_id} leads partition_count={partition_count}")
    return cluster.brokers[leader_id]


def move_leadership_rapidly(cluster, topic, is_killing):
    """Fails four successive leaders of partition 0, each after it has appended batches that no follower has.

    The leaders are killed, which needs six replicas, or each loses its connections to other nodes until the next one leads. Returns the times of the changes."""
    state = cluster.read_partitions()[topic, 0]
    observer = next((broker for broker in cluster.brokers if broker.node_id not in state.replicas))
    record_fault(cluster, f"{'kill' if is_killing else 'disconnect'} four successive leaders of {topic}-0", f"write-{topic}[0-9]-java" if is_killing else "",
                 [cluster.brokers[node_id] for node_id in state.replicas])
    change_times, killed_brokers = [], []
    for _ in range(4):
        leader, previous_epoch = cluster.brokers[state.leader], state.epoch
        if is_killing:
            cluster.install_rules([f"tcp sport {leader.peer_port} ct mark {{ {', '.join(str(node.group_id) for node in cluster.brokers if node != leader)} }} drop"])
            time.sleep(0.25)
            leader.stop_process()
            killed_brokers.append(leader)
        else:
            cluster.isolate_nodes([leader], "reject with tcp reset")

        def has_new_leader():
            nonlocal state
            state = observer.read_partitions(topic).get((topic, 0), state)
            return state.epoch > previous_epoch and state.leader not in (-1, leader.node_id)
        if not wait_until(has_new_leader, 5, interval_seconds=0.02):
            break
        change_times.append(time.monotonic())
    cluster.isolate_nodes([])
    cluster.record_note(f"leader changes at {[round(seconds - change_times[0], 2) for seconds in change_times]} s")
    time.sleep(6 if killed_brokers else 0)
    for broker in killed_brokers:
        broker.start_process()
    return change_times


def crash_during_truncation(cluster, broker):
    """Lets an isolated leader append uncommitted batches. Then delays each of its writes and syncs by 300 ms, and kills it up to 400 ms after its first truncation."""
    record_fault(cluster, f"isolate {broker.node_id}, kill it during a truncation", failed_nodes=[broker])
    truncation_count = broker.read_metric("truncations_total")
    cluster.isolate_nodes([broker])
    time.sleep(3)
    broker.set_disk_delay(300)
    cluster.isolate_nodes([])
    has_truncated = wait_until(lambda: broker.read_metric("truncations_total") > truncation_count, 20, interval_seconds=0.01)
    time.sleep(cluster.random.uniform(0, 0.4))
    broker.stop_process()
    cluster.record_note(f"killed {broker.node_id}, has_truncated={has_truncated}")
    broker.set_disk_delay(0)
    broker.start_process()
