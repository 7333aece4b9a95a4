"""Produces to a partition that refuses writes while records time out, and prints whether the producers survived. See KnownClientIssuesTest."""

import os
import sys
import time

from confluent_kafka import Producer

bootstrap_servers, topic = sys.argv[1:]
DURATION_S = 50

# A record must be retried 26 times before it times out. The longer timeouts allow that on a slow machine.
producers = [
    Producer({"bootstrap.servers": bootstrap_servers, "enable.idempotence": True, "retry.backoff.max.ms": 100, "delivery.timeout.ms": timeout_ms})
    for timeout_ms in (3000, 4500, 7000, 10000, 15000)
]
deadline = time.monotonic() + DURATION_S
result = "running"
try:
    while time.monotonic() < deadline:
        for producer in producers:
            producer.produce(topic, b"value")
            producer.poll(0)
        time.sleep(0.02)
except Exception as error:
    result = f"failed: {error!r}"
print(result, flush=True)
os._exit(0)
