// Arguments: SERVERS TOPIC ISOLATION_LEVEL. Prints each value.
const {Kafka} = require('kafkajs');
const [servers, topic, isolationLevel] = process.argv.slice(2);
(async () => {
  const consumer = new Kafka({brokers: servers.split(','), logLevel: 1}).consumer({groupId: `reader-${process.pid}`, maxWaitTimeInMs: 500, readUncommitted: isolationLevel === 'read_uncommitted'});
  await consumer.connect();
  await consumer.subscribe({topic, fromBeginning: true});
  await consumer.run({eachMessage: async ({message}) => console.log(`${message.offset} ${message.value}`)});
})();
