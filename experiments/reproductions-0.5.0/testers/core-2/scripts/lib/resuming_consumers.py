"""Consumers that resume repeatedly at committed offset 5. Arguments: LIBRARY BOOTSTRAP_SERVERS DIRECTORY GROUP..."""
import asyncio, pathlib, sys, threading, time
library, servers, directory = sys.argv[1], sys.argv[2], pathlib.Path(sys.argv[3])
TIMEOUT_SECONDS, counts = 25, []


def report_result(group, offset, start_seconds, errors):
    counts.append(1)
    if offset != 5 or errors or time.monotonic() - start_seconds > 5:
        print(time.strftime("%T"), "VIOLATION" if offset != 5 else "note", library, group, f"first_offset={offset} seconds={time.monotonic() - start_seconds:.1f} errors={errors}", flush=True)


def run_librdkafka(group):
    from confluent_kafka import Consumer, TopicPartition
    consumer = Consumer({"bootstrap.servers": servers, "group.id": group, "enable.auto.commit": False, "log_level": 0, "fetch.wait.max.ms": 50})
    while not (directory / "stop").exists():
        consumer.assign([TopicPartition("events", 0)])
        start_seconds, offset, errors = time.monotonic(), None, []
        while offset is None and time.monotonic() < start_seconds + TIMEOUT_SECONDS:
            if (message := consumer.poll(0.2)) is not None:
                errors.append(message.error().str()) if message.error() else (offset := message.offset())
        report_result(group, offset, start_seconds, errors)
        consumer.unassign()
        time.sleep(0.1)


def run_kafka_python(group):
    import kafka
    consumer = kafka.KafkaConsumer(bootstrap_servers=servers.split(","), group_id=group, enable_auto_commit=False, fetch_max_wait_ms=50)
    while not (directory / "stop").exists():
        consumer.assign([kafka.TopicPartition("events", 0)])
        start_seconds, offset, errors = time.monotonic(), None, []
        while offset is None and time.monotonic() < start_seconds + TIMEOUT_SECONDS:
            try:
                for records in consumer.poll(2000).values():
                    offset = records[0].offset
            except Exception as failure:
                errors.append(repr(failure)[:100])
                time.sleep(0.5)
        report_result(group, offset, start_seconds, errors)
        consumer.unsubscribe()
        time.sleep(0.1)


def run_aiokafka(group):
    import aiokafka, logging
    logging.disable()

    async def resume_once():
        consumer = aiokafka.AIOKafkaConsumer(bootstrap_servers=servers, group_id=group, enable_auto_commit=False, fetch_max_wait_ms=50)
        start_seconds, offset, errors = time.monotonic(), None, []
        await consumer.start()
        consumer.assign([aiokafka.TopicPartition("events", 0)])
        try:
            offset = (await asyncio.wait_for(consumer.getone(), TIMEOUT_SECONDS)).offset
        except Exception as failure:
            errors.append(repr(failure)[:100])
        report_result(group, offset, start_seconds, errors)
        await consumer.stop()
    while not (directory / "stop").exists():
        try:
            asyncio.run(resume_once())
        except BaseException as failure:
            print("note", library, repr(failure)[:100], flush=True)
        time.sleep(0.2)


threads = [threading.Thread(target=globals()["run_" + library.replace("-", "_")], args=(group,)) for group in sys.argv[4:]]
[thread.start() for thread in threads]
[thread.join() for thread in threads]
print(library, f"resumption_count={len(counts)}")
