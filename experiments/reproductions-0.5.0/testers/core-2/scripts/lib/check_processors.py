"""Writes the input until the file `calm` exists, and then checks that each group has processed each record once, in order."""
import collections, pathlib, random, sys, time
from confluent_kafka import Consumer, Producer, TopicPartition
servers, directory, groups = sys.argv[1], pathlib.Path(sys.argv[2]), sys.argv[3:]
producer, sent_count = Producer({"bootstrap.servers": servers, "enable.idempotence": True}), 0
while not (directory / "calm").exists():
    producer.produce("input", value=str(sent_count), partition=random.randrange(8))
    sent_count += 1
    producer.poll(0)
    time.sleep(.04)
assert producer.flush(120) == 0
consumer = Consumer({"bootstrap.servers": servers, "group.id": "check", "enable.auto.commit": False})
consumer.assign([TopicPartition("input", index, -2) for index in range(8)] + [TopicPartition("output", index, -2) for index in range(4)])
inputs, outputs, deadline = collections.defaultdict(list), collections.defaultdict(list), time.monotonic() + 80
while time.monotonic() < deadline:
    messages = consumer.consume(5000, 2)
    for message in messages:
        if message.error():
            print(message.error())
        elif message.topic() == "input":
            inputs[message.partition()].append(message.offset())
        else:
            group, partition, offset = message.key().decode().split()
            outputs[group, int(partition)].append((int(offset), message.value().decode(), message.timestamp()[1]))
    if not messages and sum(len({entry[0] for entry in entries}) for entries in outputs.values()) >= sent_count * len(groups):
        break
violation_count = int(sum(map(len, inputs.values())) != sent_count)
for group in groups:
    for partition, expected in inputs.items():
        actual = outputs[group, partition]
        if [entry[0] for entry in actual] != expected:
            violation_count += 1
            index = next((i for i, (a, e) in enumerate(zip(actual, expected)) if a[0] != e), min(len(actual), len(expected)))
            print("VIOLATION", group, partition, f"actual_count={len(actual)} expected_count={len(expected)}", actual[max(0, index - 2):index + 2])
events = sorted((int(f[0]), *f[1:]) for path in directory.glob("*.history") for line in open(path) if len(f := line.rstrip("\n").split("\t")) == 5)
owners, paused = collections.defaultdict(dict), set()
for micros, kind, group, instance, text in events:
    if kind == "PAUSE":
        paused.add(instance)
    elif kind == "ASSIGN":
        owners[group, text][instance] = micros
    elif kind in ("REVOKE", "LOST", "END"):
        for key in [key for key in owners if key[0] == group and (kind == "END" or key[1] == text) and instance in owners[key]]:
            start_micros = owners[key].pop(instance)
            others = {other: round((micros - since) / 1e6, 2) for other, since in owners[key].items() if since > start_micros}
            if others and instance not in paused and kind != "END":
                print("OVERLAP", micros, key, kind, instance, others)
for item in collections.Counter((group, instance[:4], text[:170]) for _, kind, group, instance, text in events if kind == "ERROR").most_common(30):
    print(item)
print(f"sent_count={sent_count} output_count={sum(map(len, outputs.values()))} instance_count={sum(e[1] == 'START' for e in events)} violation_count={violation_count}")
sys.exit(bool(violation_count))
