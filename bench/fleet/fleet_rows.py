"""The rows of the fleet test: their periods, and what each does to a node.

An action runs on every node's host, PREPARATION_SECONDS before its row, and decides whether the node is a target.
"""

import re
import subprocess
import time
from collections import namedtuple
from concurrent.futures import ThreadPoolExecutor

from broker_faults import freeze_process, kill_process, sleep_until, stop_process
from fleet_nodes import HOME_DIRECTORY

FLEET_BROKER_COUNT = 90
PARTITIONS_PER_BROKER = 444
IDLE_TOPIC_PARTITION_COUNT = 10_000
RACK_COUNT = 3
FAILING_BROKER_ID = 1
PREPARATION_SECONDS = 4
DOWNTIME_SECONDS = 15
POWER_LOSS_SECONDS = 5
RACK_RESTART_SECONDS = 45
MIN_REPLICATED_BYTES = 200_000
ISOLATION_SECONDS = 0.65
ISOLATION_RULES = """table ip epochlog_fault {{
  chain input {{
    type filter hook input priority 0
    tcp flags & rst == 0 tcp dport {{ {ports} }} reject with tcp reset
    tcp flags & rst == 0 tcp sport {{ {ports} }} reject with tcp reset
  }}
}}"""

Row = namedtuple("Row", ["description", "seconds_by_period", "action"], defaults=[None])


def get_rack_distance(node):
    """Returns 0 for the failing broker's rack, 1 and 2 for the following ones, and None for a controller."""
    return (node.node_id - FAILING_BROKER_ID) % RACK_COUNT if node.role == "broker" else None


def create_outage(is_target, inject_fault):
    def run_action(node, brokers, start_time):
        if is_target(node):
            sleep_until(start_time)
            inject_fault(node, start_time + DOWNTIME_SECONDS)

    return run_action


def is_failing_broker(node):
    return node.role == "broker" and node.node_id == FAILING_BROKER_ID


def is_failing_broker_or_active_controller(node):
    return is_failing_broker(node) or (node.role == "controller" and node.fetch_metrics().get("controller_active") == 1)


def is_first_group_coordinator(node):
    return re.search(r'group_committed_offset\{group="[^"]*\D0"', node.fetch_metrics_text())


def is_replicating_from(broker):
    """Brokers without common partitions also connect to each other, but exchange little."""
    connections = subprocess.check_output(["ss", "-Htni", "dst", broker.get_peer_address()], text=True)
    return any(int(count) > MIN_REPLICATED_BYTES for count in re.findall(r"bytes_received:(\d+)", connections))


def isolate_successive_leaders(node, brokers, start_time):
    """Resets the node connections of the failing broker, then of its peers in each other rack. Clients stay connected."""
    step_index = get_rack_distance(node)
    if is_failing_broker(node) or (step_index and is_replicating_from(brokers[FAILING_BROKER_ID])):
        ports = ",".join({str(other.base_port + 1) for other in brokers + node.controllers})
        sleep_until(start_time + step_index * ISOLATION_SECONDS)
        subprocess.run(["nft", "-f", "-"], input=ISOLATION_RULES.format(ports=ports), text=True, check=True)
        sleep_until(start_time + (step_index + 1) * ISOLATION_SECONDS)
        subprocess.run(["nft", "delete table ip epochlog_fault"], check=True)


def restart_rack_by_rack(node, brokers, start_time):
    step_index = get_rack_distance(node)
    if step_index is not None:
        sleep_until(start_time + step_index * RACK_RESTART_SECONDS)
        while not all(broker.is_ready() for broker in brokers if get_rack_distance(broker) < step_index):
            time.sleep(0.5)
        stop_process(node, time.time())


def cut_power(node, brokers, start_time):
    sleep_until(start_time)
    node.kill_process()
    node.evict_page_cache()
    sleep_until(start_time + POWER_LOSS_SECONDS)
    node.start_process()


def create_idle_topics(node, brokers, start_time):
    def create_topic(index):
        broker = brokers[index % len(brokers)]
        command = [HOME_DIRECTORY / "bin/epochlog", "topic", "create", f"idle-{index}", f"--partitions={IDLE_TOPIC_PARTITION_COUNT}"]
        subprocess.run([*command, f"--bootstrap-server={broker.host}:{broker.base_port}"], check=True, stdout=subprocess.DEVNULL)

    if node is node.controllers[0]:
        topic_count = max(0, PARTITIONS_PER_BROKER * (len(brokers) - FLEET_BROKER_COUNT)) // IDLE_TOPIC_PARTITION_COUNT
        sleep_until(start_time)
        with ThreadPoolExecutor(2) as executor:
            list(executor.map(create_topic, range(topic_count)))
        print(f"created {topic_count * IDLE_TOPIC_PARTITION_COUNT:,} partitions in {time.time() - start_time:.0f} s", flush=True)


ROWS = {
    "sustainable": Row("no fault, at --rate", {"steady": 40}),
    "full-rate": Row("no fault; the whole run has 16,667 msg/s per broker", {"steady": 300}),
    "slice": Row("no fault; the run has the fleet-slice workload, for three brokers", {"steady": 40}),
    "kill": Row("one broker is killed", {"down": DOWNTIME_SECONDS, "restart": 35}, create_outage(is_failing_broker, kill_process)),
    "leader-changes": Row("leadership moves four times in 2 s; needs root, nft and a host for each broker", {"resets": 30}, isolate_successive_leaders),
    "freeze": Row("one broker gets SIGSTOP", {"frozen": DOWNTIME_SECONDS, "resumed": 20}, create_outage(is_failing_broker, freeze_process)),
    "external": Row("no action; cut off broker 1 by other means for the first 15 s", {"cut off": DOWNTIME_SECONDS, "healed": 20}, lambda *_: None),
    "controller": Row(
        "the active controller and a broker are killed",
        {"down": DOWNTIME_SECONDS, "restart": 30},
        create_outage(is_failing_broker_or_active_controller, kill_process),
    ),
    "rack": Row(
        "a third of the brokers is killed",
        {"down": DOWNTIME_SECONDS, "restart": 40},
        create_outage(lambda node: get_rack_distance(node) == 0, kill_process),
    ),
    "rolling-restart": Row(
        "each rack gets SIGTERM once the previous one is ready",
        {f"rack {index + 1}": RACK_RESTART_SECONDS for index in range(RACK_COUNT)},
        restart_rack_by_rack,
    ),
    "power-loss": Row("all nodes are killed and lose their page cache", {"down": POWER_LOSS_SECONDS, "restart": 45}, cut_power),
    "create-topics": Row("for over 90 brokers: adds idle partitions, to 444 per broker; the run has few clients", {"creation": 110}, create_idle_topics),
    "commits": Row("no fault; the run has a group of 10,000 members", {"steady": 20}),
    "coordinator": Row(
        "the first group's coordinator gets SIGTERM",
        {"down": DOWNTIME_SECONDS, "restart": 35},
        create_outage(is_first_group_coordinator, stop_process),
    ),
    "kill-coordinator": Row(
        "the first group's coordinator is killed",
        {"down": DOWNTIME_SECONDS, "restart": 45},
        create_outage(is_first_group_coordinator, kill_process),
    ),
}
