"""Prints, for each call of one aiokafka admin client, the number of failed attempts before its success. Arguments: bootstrap servers, `control` or `test`."""
import asyncio
import json
import sys

from aiokafka.admin import AIOKafkaAdminClient, NewTopic
from aiokafka.admin.config_resource import ConfigResource, ConfigResourceType


async def count_failures(call):
    for failure_count in range(6):
        try:
            text = str(await call())
            if text.count('error_code=') == text.count('error_code=0'):
                break
        except Exception:
            pass
        await asyncio.sleep(0.3)
    await asyncio.sleep(0.3)
    return failure_count


async def run_sequence(index):
    topic, results = f'events-{index}', {}
    calls = {'create': lambda admin: admin.create_topics([NewTopic(topic, 1, 3)])}
    if index % 2:
        for name, value in (('set retention', '604800000'), ('lower retention', '86400000')):
            calls[name] = lambda admin, value=value: admin.alter_configs([ConfigResource(ConfigResourceType.TOPIC, topic, {'retention.ms': value})])
    else:
        calls['delete'] = lambda admin: admin.delete_topics([topic])
    admin = None
    for name, call in calls.items():
        if admin is None or sys.argv[2] == 'control':
            admin = AIOKafkaAdminClient(bootstrap_servers=sys.argv[1])
            await admin.start()
            for _ in range(12):
                await admin.list_topics()
        results[name] = await count_failures(lambda: call(admin))
    return results


async def run_sequences():
    print(json.dumps(await asyncio.gather(*map(run_sequence, range(24)))), flush=True)


asyncio.run(run_sequences())
