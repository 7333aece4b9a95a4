"""Transactional producers that are idle for PAUSE_SECONDS before each step. Arguments: LIBRARY BOOTSTRAP_SERVERS. Prints one line per result."""
import sys, time
library, servers = sys.argv[1:]
PAUSE_SECONDS = 6.5
if library == "kafka-python":
    import kafka
    producer = kafka.KafkaProducer(bootstrap_servers=servers, transactional_id=library)
    send_record = lambda value: producer.send("events", value.encode(), partition=0).get(20)
    send_offset = lambda offset: producer.send_offsets_to_transaction({kafka.TopicPartition("events", 0): kafka.OffsetAndMetadata(offset, "", -1)}, library)
else:
    import confluent_kafka
    producer = confluent_kafka.Producer({"bootstrap.servers": servers, "transactional.id": library, "log_level": 0})
    group = confluent_kafka.Consumer({"bootstrap.servers": servers, "group.id": library, "log_level": 0}).consumer_group_metadata()
    send_record = lambda value: (producer.produce("events", value.encode(), partition=0), producer.flush(20))
    send_offset = lambda offset: producer.send_offsets_to_transaction([confluent_kafka.TopicPartition("events", 0, offset)], group)
producer.init_transactions()
for index in range(100):
    producer.begin_transaction()
    for name, run_step in (("send", lambda: send_record(f"{library}-{index}")), ("offsets", lambda: send_offset(index)), ("commit", producer.commit_transaction)):
        time.sleep(PAUSE_SECONDS if index else 0)
        start_seconds = time.monotonic()
        run_step()
        print(f"{name} {library}-{index} {time.monotonic() - start_seconds:.2f}", flush=True)
