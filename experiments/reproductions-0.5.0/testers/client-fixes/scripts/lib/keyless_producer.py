"""Arguments: LIBRARY SERVERS TOPIC MODE. Prints one JSON line for each record: [value, has_key, result, offset]."""
import json, os, random, sys, threading, time, asyncio
library, servers, topic, mode = sys.argv[1:]
random.seed(1)
rounds = [[(f'{r}-{i}'.encode(), None if IS_KEYLESS and r % 3 == 1 and (i == 3 or r % 2 and random.random() < .3) else f'{r}-{i}'.encode()) for i in range(12)]
          for IS_KEYLESS in ['CONTROL' not in os.environ] for r in range(30)]
codec = 'gzip' if mode == 'gzip' else None
is_transactional = mode == 'transaction'
timer = threading.Timer(40, os._exit, [3]); timer.daemon = True; timer.start()
def print_result(value, key, result, offset=-1):
    print(json.dumps([value.decode(), key is not None, result, offset]) + '\n', end='', flush=True)
if library == 'librdkafka':
    from confluent_kafka import Producer, KafkaException
    producer = Producer({'bootstrap.servers': servers, 'enable.idempotence': True, 'log_level': 0, 'compression.type': codec or 'none', 'batch.num.messages': 12, **({'transactional.id': topic} if is_transactional else {})})
    if is_transactional: producer.init_transactions(30)
    for records in rounds:
        if is_transactional: producer.begin_transaction()
        results = []
        for value, key in records:
            producer.produce(topic, value, key, 0, on_delivery=lambda e, m, v=value, k=key: (results.append if is_transactional else lambda a: print_result(*a))((v, k, e.name() if e else 'OK', m.offset())))
        if is_transactional:
            try:
                producer.commit_transaction(20)
            except KafkaException:
                producer.abort_transaction(20)
                results = [(v, k, 'ABORTED' if r == 'OK' else r, o) for v, k, r, o in results]
            for result in results: print_result(*result)
        elif mode != 'pipelined': producer.flush(20)
    producer.flush(30)
elif library == 'kafka-python':
    from kafka import KafkaProducer
    producer = KafkaProducer(bootstrap_servers=servers, enable_idempotence=True, acks='all', max_in_flight_requests_per_connection=1, linger_ms=20, compression_type=codec, batch_size=250 if mode == 'pipelined' else 16384, transactional_id=topic if is_transactional else None)
    if is_transactional: producer.init_transactions()
    futures = []
    for records in rounds:
        if is_transactional: producer.begin_transaction()
        futures += [(v, k, producer.send(topic, v, k, partition=0)) for v, k in records]
        if mode == 'pipelined' and records is not rounds[-1]: continue
        producer.flush(20)
        status = 'OK'
        if is_transactional:
            try: producer.commit_transaction()
            except Exception: producer.abort_transaction(); status = 'ABORTED'
        for v, k, future in futures:
            try: print_result(v, k, status, future.get(5).offset)
            except Exception as error: print_result(v, k, type(error).__name__)
        futures = []
else:
    from aiokafka import AIOKafkaProducer
    async def send_rounds():
        producer = AIOKafkaProducer(bootstrap_servers=servers, enable_idempotence=True, linger_ms=20, compression_type=codec, max_batch_size=250 if mode == 'pipelined' else 16384, transactional_id=topic if is_transactional else None)
        await producer.start()
        futures = []
        for records in rounds:
            if is_transactional: await producer.begin_transaction()
            futures += [(v, k, await producer.send(topic, v, k, partition=0)) for v, k in records]
            if mode == 'pipelined' and records is not rounds[-1]: continue
            results = await asyncio.gather(*(f for _, _, f in futures), return_exceptions=True)
            status = 'OK'
            if is_transactional:
                if any(isinstance(r, Exception) for r in results): await producer.abort_transaction(); status = 'ABORTED'
                else: await producer.commit_transaction()
            for (v, k, _), r in zip(futures, results):
                print_result(v, k, type(r).__name__) if isinstance(r, Exception) else print_result(v, k, status, r.offset)
            futures = []
    try: asyncio.run(send_rounds())
    except Exception as error: print(repr(error), flush=True)
os._exit(0)
