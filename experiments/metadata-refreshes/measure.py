"""Counts the Metadata requests of default Java and librdkafka clients, and their longest end-to-end latency, per event.

usage: measure.py DISTRIBUTION DATA_DIRECTORY BASE_PORT

DISTRIBUTION is an unpacked release, and DATA_DIRECTORY must not exist. Needs confluent-kafka. With a peer limit of 4,
four of the nine brokers share no partition with broker 0, as most do in a large cluster.
"""

import collections
import json
import logging
import pathlib
import random
import re
import shutil
import subprocess
import sys
import threading
import time

import confluent_kafka

TOPIC_COUNT = 4
CONSUMERS_PER_TOPIC = 9
PARTITION_COUNT = 144

distribution, data_directory, base_port = sys.argv[1:]
refresh_counts = collections.Counter()
reason_counts = collections.Counter()
max_latencies_ms = collections.Counter()


def run_command(*arguments):
    subprocess.run([f"{distribution}/bin/epochlog", *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def run_cluster_command(*arguments):
    run_command("cluster", *arguments, "--data-directory", data_directory)


def read_brokers():
    nodes = json.loads(pathlib.Path(data_directory, "cluster.json").read_text())["nodes"]
    return [node for node in nodes if node["role"] == "broker"]


def kill_broker(index):
    subprocess.run(["sh", "-c", f"kill -9 {read_brokers()[index]['pid']}"], check=True)


def record_event(kind, event, value):
    if event == "refresh":
        refresh_counts[kind] += int(value)
    else:
        max_latencies_ms[kind] = max(max_latencies_ms[kind], int(value))


class ReasonCounter(logging.Handler):
    """Counts librdkafka's Metadata requests by the reason in its debug log."""

    def emit(self, record):
        match = re.search(r"Request metadata for [^:]*: (.*)", record.getMessage())
        if match:
            record_event(record.name, "refresh", 1)
            reason_counts[record.name, match[1]] += 1


def create_settings(kind):
    logger = logging.Logger(kind)
    logger.addHandler(ReasonCounter())
    return {"bootstrap.servers": servers, "debug": "metadata", "logger": logger}


def produce_records(topic):
    producer = confluent_kafka.Producer(create_settings("librdkafka-producer") | {"enable.idempotence": True})
    while True:
        producer.produce(topic, b"", random.randbytes(8))
        producer.poll(0)
        time.sleep(0.005)


def consume_records(topic):
    consumer = confluent_kafka.Consumer(create_settings("librdkafka-consumer") | {"group.id": topic})
    consumer.subscribe([topic])
    while True:
        message = consumer.poll(1)
        if message is not None and not message.error():
            record_event("librdkafka-consumer", "latency", 1000 * time.time() - message.timestamp()[1])


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def measure_event(name, duration_seconds, action):
    refresh_counts.clear()
    reason_counts.clear()
    max_latencies_ms.clear()
    action()
    time.sleep(duration_seconds)
    print(f"{name:10}", end="")
    for library in ("java", "librdkafka"):
        print(
            f" | {library}: {refresh_counts[library + '-producer'] / TOPIC_COUNT:4.1f} per producer,"
            f" {refresh_counts[library + '-consumer'] / TOPIC_COUNT / CONSUMERS_PER_TOPIC:4.1f} per consumer,"
            f" {max_latencies_ms[library + '-consumer']:5} ms",
            end="",
        )
    print("".join(f"\n    {kind}, {reason}: {count}" for (kind, reason), count in sorted(reason_counts.items())), flush=True)


pathlib.Path(data_directory).mkdir()
run_cluster_command(
    "start", "--brokers=9", "--detach", f"--base-port={base_port}", "--set=controller.peer.limit=4",
    "--jvm-option=-XX:ActiveProcessorCount=2",
)
java_clients = None
try:
    servers = ",".join(f"127.0.0.1:{broker['kafka_port']}" for broker in read_brokers())
    java_topics = [f"java-{index}" for index in range(TOPIC_COUNT)]
    librdkafka_topics = [f"librdkafka-{index}" for index in range(TOPIC_COUNT)]
    for topic in java_topics + librdkafka_topics:
        run_command("topic", "create", topic, "--partitions", PARTITION_COUNT, "--bootstrap-server", servers)
    java_home = subprocess.check_output([f"{distribution}/bin/find-jdk"], text=True).strip()
    source_file = pathlib.Path(__file__).with_name("JavaClients.java")
    java_clients = subprocess.Popen(
        [f"{java_home}/bin/java", "-cp", f"{distribution}/lib/*", source_file, servers, str(CONSUMERS_PER_TOPIC), *java_topics],
        stdout=subprocess.PIPE,
        text=True,
    )
    start_thread(lambda: [record_event(*line.split()) for line in java_clients.stdout])
    for topic in librdkafka_topics:
        start_thread(produce_records, topic)
        for _ in range(CONSUMERS_PER_TOPIC):
            start_thread(consume_records, topic)
    time.sleep(18)
    measure_event("none", 4, lambda: None)
    measure_event("SIGTERM", 6, lambda: run_cluster_command("stop-node", "--node-id=0"))
    measure_event("return", 20, lambda: run_cluster_command("start-node", "--node-id=0"))
    measure_event("kill -9", 7, lambda: kill_broker(0))
    measure_event("two more", 8, lambda: [kill_broker(index) for index in (1, 2)])
    measure_event("leaderless", 9, lambda: None)
finally:
    if java_clients:
        java_clients.kill()
    run_cluster_command("stop")
    shutil.rmtree(data_directory)
