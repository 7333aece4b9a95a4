"""Deletes a partition's records and a group, once a line arrives on stdin. After a second line, it uses the same connections again.

Arguments: bootstrap servers, topic, group ID, and the request timeout in seconds.
"""
import sys

from confluent_kafka import OFFSET_END, ConsumerGroupTopicPartitions, TopicPartition
from confluent_kafka.admin import AdminClient, OffsetSpec

bootstrap_servers, topic, group_id = sys.argv[1:4]
timeout_seconds = float(sys.argv[4])
admin = AdminClient({"bootstrap.servers": bootstrap_servers})


def query_leader_and_coordinator():
    """A broker answers in order, so earlier requests on these connections have then been executed or discarded."""
    while any([future.exception() for future in [
            *admin.list_offsets({TopicPartition(topic, 0): OffsetSpec.earliest()}).values(),
            *admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions(group_id)]).values()]]):
        pass


query_leader_and_coordinator()
print("connected", flush=True)
input()
deletions = [*admin.delete_records([TopicPartition(topic, 0, OFFSET_END)], request_timeout=timeout_seconds).values(),
             *admin.delete_consumer_groups([group_id], request_timeout=timeout_seconds).values()]
print("failed", *[deletion.exception().args[0].name() for deletion in deletions], flush=True)
input()
query_leader_and_coordinator()
