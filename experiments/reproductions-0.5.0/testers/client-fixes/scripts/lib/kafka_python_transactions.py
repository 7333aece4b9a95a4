"""Arguments: SERVERS TRANSACTIONAL_ID. Commits one transaction, or prints the stacks after 30 s."""
import faulthandler, logging, sys
from kafka import KafkaProducer
logging.basicConfig(level=logging.DEBUG, format='%(relativeCreated)d %(message).260s')
faulthandler.dump_traceback_later(30, exit=True)
producer = KafkaProducer(bootstrap_servers=sys.argv[1], enable_idempotence=True, acks='all', max_in_flight_requests_per_connection=1, linger_ms=20, transactional_id=sys.argv[2])
producer.init_transactions()
producer.begin_transaction()
for index in range(12):
    producer.send('events', b'value', b'key', partition=0)
producer.flush(20)
producer.commit_transaction()
