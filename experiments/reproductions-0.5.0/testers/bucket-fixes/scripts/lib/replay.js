// Arguments: topic, expected record count, timeout in seconds, isolation (committed prints offsets).
const {Kafka, logLevel} = require('kafkajs');
const [topic, expected, timeoutS, mode] = process.argv.slice(2);
const consumer = new Kafka({brokers: ['127.0.0.1:19000'], logLevel: logLevel.NOTHING}).consumer({groupId: 'g' + Date.now()});
let total = 0, startMs = Date.now(), lastMs = startMs, maxStallMs = 0;
const printResult = () => { console.log(`total=${total} ms=${Date.now() - startMs} maxStallMs=${maxStallMs}`); process.exit(0); };
setTimeout(printResult, timeoutS * 1000);
(async () => {
  await consumer.connect(); await consumer.subscribe({topic, fromBeginning: true});
  await consumer.run({autoCommit: false, eachBatch: async ({batch}) => {
    if (mode) batch.messages.forEach(message => console.log(message.offset));
    total += batch.messages.length; maxStallMs = Math.max(maxStallMs, Date.now() - lastMs); lastMs = Date.now();
    if (total >= expected) printResult();
  }});
})();
