"""Produces to a partition that refuses writes while records time out, and prints whether the producer survived. See KnownClientIssuesTest."""

import os
import sys
import time

from confluent_kafka import Producer

bootstrap_servers, topic = sys.argv[1:]
DURATION_S = 30

# A batch is retried about 45 times before its first record times out.
producer = Producer({"bootstrap.servers": bootstrap_servers, "enable.idempotence": True, "retry.backoff.max.ms": 100, "delivery.timeout.ms": 4500})
deadline = time.monotonic() + DURATION_S
result = "running"
try:
    while time.monotonic() < deadline:
        producer.produce(topic, b"value")
        producer.poll(0)
        time.sleep(0.02)
except Exception as error:
    result = f"failed: {error!r}"
print(result, flush=True)
os._exit(0)
