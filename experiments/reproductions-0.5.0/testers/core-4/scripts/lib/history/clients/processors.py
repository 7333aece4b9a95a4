"""The librdkafka counterpart of Processors.java, which also writes the input and checks the output."""
import os, collections, itertools, pathlib, random, sys, threading, time
from confluent_kafka import Consumer, Producer, TopicPartition
servers, directory = sys.argv[1], pathlib.Path(sys.argv[2])
history, acknowledged = open(directory / "librdkafka.members", "w", buffering=1), set()
COMMON_SETTINGS = {"topic.metadata.refresh.interval.ms": 5000, **({"security.protocol": "sasl_ssl", "sasl.mechanism": "SCRAM-SHA-512", "sasl.username": "billing", "sasl.password": "billing-password",
                                                                  "ssl.ca.location": os.environ["CA_FILE"]} if "CA_FILE" in os.environ else {})}


def record_event(kind, group, instance, text="-"):
    history.write(f"{time.monotonic_ns() // 1000}\t{kind}\t{group}\t{instance}\t{' '.join(str(text).split())}\n")


def has_signal(name):
    return (directory / name).exists()


def run_instance(group, slot, instance):
    uses_kip848 = group.startswith("kip848") or group.startswith("mixed") and random.random() < .5
    settings = {"bootstrap.servers": servers, "group.id": group, "enable.auto.commit": False, "auto.offset.reset": "earliest", "max.poll.interval.ms": 8000, "client.id": instance}
    settings.update({"group.protocol": "consumer"} if uses_kip848 else {"session.timeout.ms": 8000, "heartbeat.interval.ms": 500, "partition.assignment.strategy": "cooperative-sticky" if "coop" in group else "range"})
    if "static" in group:
        settings["group.instance.id"] = f"librdkafka-{slot}"
    consumer, producer, messages = Consumer({**settings, **COMMON_SETTINGS}), Producer({**COMMON_SETTINGS, "bootstrap.servers": servers, "transactional.id": f"{group}-librdkafka-{slot}"}), []
    record_event("START", group, instance, "kip848" if uses_kip848 else "classic")

    def create_callback(kind):
        def handle_change(_, partitions):
            for partition in partitions:
                record_event(kind, group, instance, partition.partition)
            messages[:] = [message for message in messages if message.partition() not in {partition.partition for partition in partitions}]
        return handle_change
    try:
        producer.init_transactions(60)
        consumer.subscribe(["input"], on_assign=create_callback("ASSIGN"), on_revoke=create_callback("REVOKE"), on_lost=create_callback("LOST"))
        end_seconds = time.monotonic() + random.uniform(2, 20)
        while not has_signal("stop-reading") and (has_signal("stop-writing") or time.monotonic() < end_seconds):
            while len(messages) < 500 and (message := consumer.poll(0 if messages else .2)) is not None:
                if message.error():
                    raise RuntimeError(message.error())
                messages.append(message)
            if not messages:
                continue
            metadata = consumer.consumer_group_metadata()
            producer.begin_transaction()
            for message in messages:
                producer.produce("output", partition=message.partition() % 4, key=f"{group} {message.partition()} {message.offset()}", value=instance)
            pause_stage = -1 if has_signal("stop-writing") else random.randrange(300)
            for stage in range(2):
                if stage == pause_stage:
                    record_event("PAUSE", group, instance)
                    time.sleep(11)
                if stage == 0:
                    producer.send_offsets_to_transaction([TopicPartition("input", *item) for item in {m.partition(): m.offset() + 1 for m in messages}.items()], metadata, 30)
            time.sleep(random.uniform(0, .4))
            producer.commit_transaction(60)
            messages.clear()
    finally:
        producer.purge()
        consumer.close()
        record_event("END", group, instance)


def run_slot(group, slot):
    for number in itertools.count():
        if has_signal("stop-reading"):
            return
        instance = f"librdkafka-{group}-{slot}.{number}"
        try:
            run_instance(group, slot, instance)
        except Exception as failure:
            record_event("ERROR", group, instance, repr(failure))
            time.sleep(.3)


for specification in sys.argv[3:]:
    group, slot_count = specification.split(":")
    for slot in range(int(slot_count)):
        threading.Thread(target=run_slot, args=(group, slot)).start()
