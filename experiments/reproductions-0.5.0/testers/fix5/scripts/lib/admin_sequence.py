"""Runs sequences of administrative calls without faults, and prints the failures of each. Arguments: bootstrap servers, library."""
import asyncio
import sys
import time

SERVERS, LIBRARY = sys.argv[1:]
if LIBRARY == 'aiokafka':
    from aiokafka import AIOKafkaProducer, TopicPartition
    from aiokafka.admin import AIOKafkaAdminClient as AdminClient, NewPartitions, NewTopic
    from aiokafka.admin.config_resource import ConfigResource, ConfigResourceType
else:
    from kafka.admin import ConfigResource, ConfigResourceType, KafkaAdminClient as AdminClient, NewPartitions, NewTopic
results = {}


async def resolve_result(result):
    return await result if asyncio.iscoroutine(result) else result


async def record_call(name, call):
    start_s = time.monotonic()
    try:
        text = str(await resolve_result(call()))
        result = 'ok' if text.count('error_code=') == text.count('error_code=0') else 'RETURNED_ERROR'
    except Exception as error:
        result = type(error).__name__
    results.setdefault(name, []).append(result + (f'({time.monotonic() - start_s:.0f}s)' if time.monotonic() - start_s > 1 else ''))
    time.sleep(0.1)


async def run_calls():
    admins = [AdminClient(bootstrap_servers=SERVERS, client_id=f'{LIBRARY}-admin-{index}') for index in range(2)]
    for admin in admins:
        if LIBRARY == 'aiokafka':
            await admin.start()
    first, second = admins

    def alter_topic(admin, settings):
        return lambda: admin.alter_configs([ConfigResource(ConfigResourceType.TOPIC, topic, settings)])
    for index in range(5):
        topic = f'{LIBRARY}-{index}'
        await record_call('create', lambda: first.create_topics([NewTopic(topic, 1, 3)]))
        await record_call('set retention', alter_topic(first, {'retention.ms': '604800000'}))
        await record_call('lower retention', alter_topic(first, {'retention.ms': '1000'}))
        await record_call('raise retention', alter_topic(first, {'retention.ms': '604800000'}))
        await record_call('add partitions', lambda: first.create_partitions({topic: NewPartitions(2)}))
        await record_call('delete', lambda: first.delete_topics([topic]))
        await record_call('recreate', lambda: first.create_topics([NewTopic(topic, 1, 3)]))
        await record_call('set retention after recreation', alter_topic(first, {'retention.ms': '5000000'}))
        await record_call('other client sets retention', alter_topic(second, {'retention.ms': '4000000'}))
        await record_call('other client deletes', lambda: second.delete_topics([topic]))
        await record_call('create after other client', lambda: first.create_topics([NewTopic(topic, 1, 3)]))
    for name, values in results.items():
        print(LIBRARY, name, values, flush=True)


asyncio.run(run_calls())
