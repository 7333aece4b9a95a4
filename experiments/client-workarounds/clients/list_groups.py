"""Usage: list_groups.py SERVERS. Prints the result of two listings by one aiokafka client."""
import asyncio
import sys
from aiokafka.admin import AIOKafkaAdminClient


async def list_groups():
    admin = AIOKafkaAdminClient(bootstrap_servers=sys.argv[1])
    await admin.start()
    results = []
    for _ in range(2):
        try:
            group_ids = [group[0] for group in await admin.list_consumer_groups() if group[0].startswith('listed')]
            results.append(f'entry_count={len(group_ids)} group_count={len(set(group_ids))}')
        except Exception as error:
            results.append(type(error).__name__)
        await asyncio.sleep(2.5)
    await admin.close()
    print(results)


asyncio.run(list_groups())
