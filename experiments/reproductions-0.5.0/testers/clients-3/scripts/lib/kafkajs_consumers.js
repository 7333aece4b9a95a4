// Arguments: BOOTSTRAP_SERVERS COUNT. Each consumer has default settings and its own group, and prints the time of each batch.
const { Kafka, logLevel } = require('kafkajs');
const [servers, count] = process.argv.slice(2);
async function runConsumer(name) {
  const consumer = new Kafka({ brokers: servers.split(','), logLevel: logLevel.NOTHING }).consumer({ groupId: name });
  consumer.on(consumer.events.CRASH, event => console.log(Date.now(), 'ERROR', name, `restart=${event.payload.restart}`, event.payload.error.name, event.payload.error.message));
  await consumer.connect();
  await consumer.subscribe({ topic: 'events', fromBeginning: true });
  await consumer.run({ eachBatch: async ({ batch }) => console.log(Date.now(), 'BATCH', name, batch.partition, batch.firstOffset(), batch.lastOffset()) });
}
for (let index = 0; index < Number(count); index++) runConsumer(`kafkajs-${index}`).catch(error => console.log(Date.now(), 'ERROR', `kafkajs-${index}`, 'start', error.message));
