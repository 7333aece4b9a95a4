"""Arguments: servers, duration in seconds, role. Lists groups, or consumes and commits."""
import os, sys, time
from confluent_kafka.admin import AdminClient
import kafka
servers, deadline, role = sys.argv[1], time.time() + int(sys.argv[2]), sys.argv[3]
admin = None
while time.time() < deadline:
    start = time.time()
    try:
        if role == "librdkafka":
            admin = admin or AdminClient({"bootstrap.servers": servers, "log_level": 0})
            result = admin.list_consumer_groups(request_timeout=20).result()
            if result.errors:
                raise RuntimeError(result.errors[0].name())
            ids = [group.group_id for group in result.valid]
        else:
            admin = admin or kafka.KafkaAdminClient(bootstrap_servers=servers)
            ids = [group[0] for group in admin.list_consumer_groups()]
        ids = [group_id for group_id in ids if group_id.startswith("group-")]
        print("LISTED", role, len(set(ids)), len(ids), int(time.time() - start), flush=True)
    except Exception as error:
        print("REFUSED", role, repr(error)[:50], flush=True)
        admin = admin if role == "librdkafka" else None
    time.sleep(0.7)
os._exit(0)
