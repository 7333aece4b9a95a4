// Arguments: bootstrap servers, library, mode, group ID, topics.
const { Kafka, logLevel } = require('kafkajs');
const [servers, , , groupId, topics] = process.argv.slice(2);
(async () => {
  const consumer = new Kafka({ brokers: servers.split(','), logLevel: logLevel.NOTHING }).consumer({ groupId, maxWaitTimeInMs: 500 });
  consumer.on(consumer.events.CRASH, event => console.error(event.payload.error));
  await consumer.connect();
  await consumer.subscribe({ topics: topics.split(',') });
  console.log('started');
  await consumer.run({ eachMessage: async ({ topic, partition, message }) => console.log(topic, partition, message.offset, message.value.toString().split(' ')[0]) });
})();
