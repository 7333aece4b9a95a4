"""Creates topics and sets their retention.ms with one admin client. Prints each result. Arguments: bootstrap servers, library, retention.ms."""
import asyncio
import sys
import time

SERVERS, LIBRARY, RETENTION_MS = sys.argv[1:]
if LIBRARY == 'aiokafka':
    from aiokafka.admin import AIOKafkaAdminClient as AdminClient, NewTopic
    from aiokafka.admin.config_resource import ConfigResource, ConfigResourceType
else:
    from kafka.admin import ConfigResource, ConfigResourceType, KafkaAdminClient as AdminClient, NewTopic


async def resolve_result(result):
    return await result if asyncio.iscoroutine(result) else result


async def run_calls():
    admin = AdminClient(bootstrap_servers=SERVERS)
    if LIBRARY == 'aiokafka':
        await admin.start()
    for index in range(8):
        topic = f'{LIBRARY}-{index}'
        await resolve_result(admin.create_topics([NewTopic(topic, 1, 3)]))
        time.sleep(0.5)
        try:
            response = await resolve_result(admin.alter_configs([ConfigResource(ConfigResourceType.TOPIC, topic, {'retention.ms': RETENTION_MS})]))
            print(topic, 'returned', str(response)[:110], flush=True)
        except Exception as error:
            print(topic, 'raised', repr(error)[:110], flush=True)
    print('finished', flush=True)


asyncio.run(run_calls())
