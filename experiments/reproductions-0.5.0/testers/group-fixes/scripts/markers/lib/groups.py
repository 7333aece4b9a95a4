"""Creates many groups with committed offsets through the Kafka protocol."""
import collections, concurrent.futures, time
import protocol
from cluster import wait_until

protocol.APIS.update({
    'JoinGroup': (11, 4, 's i i s s [ s y ]', 'i error:h generation:i s leader:s member_id:s'),
    'ListGroups': (16, 2, '', 'i error:h groups:[ name:s s ]'),
    'DeleteGroups': (42, 1, '[ s ]', 'i results:[ s error:h ]')})


def compute_partition_index(group_id):
    value = 0
    for character in group_id:
        value = (31 * value + ord(character)) & 0xFFFFFFFF
    value -= (value >> 31) << 32
    return abs(value) % 50


def find_coordinator(cluster, group_id):
    def request_coordinator():
        for broker in cluster.brokers:
            try:
                if broker.process and (response := broker.call_api("FindCoordinator", group_id, 0, timeout_seconds=1)).error == 0:
                    return cluster.brokers[response.node_id]
            except OSError:
                pass
    return wait_until(request_coordinator, 30)


def call_for_groups(cluster, group_ids, api, create_arguments, is_final):
    """Pipelines one request for each group, and repeats it until is_final(response). Returns the responses by group ID."""
    responses, deadline = {}, time.monotonic() + 90
    while remaining_ids := [group_id for group_id in group_ids if group_id not in responses]:
        assert time.monotonic() < deadline, f"{len(remaining_ids)} groups have no final response to {api}"
        coordinators, ids_by_broker = {}, collections.defaultdict(list)
        for group_id in remaining_ids:
            index = compute_partition_index(group_id)
            coordinators[index] = coordinators.get(index) or find_coordinator(cluster, group_id)
            ids_by_broker[coordinators[index]].append(group_id)

        def call_broker(broker):
            try:
                connection = protocol.Connection(broker.kafka_port, 30)
                for start in range(0, len(ids_by_broker[broker]), 200):
                    chunk = ids_by_broker[broker][start:start + 200]
                    for group_id in chunk:
                        connection.send_request(api, *create_arguments(group_id))
                    for group_id in chunk:
                        if is_final(response := connection.read_response()):
                            responses[group_id] = response
            except OSError:
                time.sleep(0.2)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            list(executor.map(call_broker, ids_by_broker))
    return responses


def commit_offsets(cluster, group_ids, topic, offset):
    call_for_groups(cluster, group_ids, "OffsetCommit", lambda group_id: (group_id, -1, "", None, [(topic, [(0, offset, -1, "")])]), lambda response: response.partitions[0].error == 0)


def fetch_offsets(cluster, group_ids, topic):
    responses = call_for_groups(cluster, group_ids, "OffsetFetch", lambda group_id: (group_id, [(topic, [0])]), lambda response: response.error == 0 and response.partitions[0].error == 0)
    return {group_id: response.partitions[0].offset for group_id, response in responses.items()}
