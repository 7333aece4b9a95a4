// The KafkaJS counterpart of seeking_consumers.py. Arguments: BOOTSTRAP_SERVERS DIRECTORY SECONDS.
const { Kafka, logLevel } = require('kafkajs');
const expected = require(process.argv[3] + '/expected.json'), deadline = Date.now() + 1000 * process.argv[4];
let seekCount = 0, violationCount = 0;
async function checkTopic(topic, maxBytesPerPartition) {
  const consumer = new Kafka({ brokers: process.argv[2].split(','), logLevel: logLevel.ERROR }).consumer({ groupId: topic + maxBytesPerPartition, maxWaitTimeInMs: 50, maxBytesPerPartition });
  let records = [];
  await consumer.connect();
  await consumer.subscribe({ topic });
  await consumer.run({ autoCommit: false, eachMessage: async ({ message }) => { records.push([Number(message.offset), message.value && message.value.subarray(0, 12).toString(), Number(message.timestamp)]); } });
  while (Date.now() < deadline && violationCount < 4) {
    const offset = Math.floor(Math.random() * expected[topic].at(-1)[0]), expectedRecords = expected[topic].filter(record => record[0] >= offset), endMs = Date.now() + 8000;
    records = [];
    consumer.seek({ topic, partition: 0, offset: String(offset) });
    while (records.length < expectedRecords.length && Date.now() < endMs) await new Promise(resolve => setTimeout(resolve, 100));
    await new Promise(resolve => setTimeout(resolve, 200));
    seekCount++;
    const index = expectedRecords.findIndex((record, i) => String(record) !== String(records[i]));
    if (index >= 0 || records.length !== expectedRecords.length) {
      violationCount++;
      console.log('VIOLATION kafkajs', topic, maxBytesPerPartition, offset, index, records.length, JSON.stringify([records.slice(Math.max(0, index - 1), index + 2), expectedRecords.slice(Math.max(0, index - 1), index + 2)]));
    }
  }
}
Promise.all(Object.keys(expected).flatMap(topic => [3000, 1 << 20].map(size => checkTopic(topic, size)))).then(() => { console.log('kafkajs', { seekCount, violationCount }); process.exit(violationCount ? 1 : 0); });
