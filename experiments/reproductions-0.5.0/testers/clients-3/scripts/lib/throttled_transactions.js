// Arguments: BOOTSTRAP_SERVERS PASSWORD END_MS NAME... Like ThrottledTransactions.java, with the manual's settings for KafkaJS. Replaces the producer after any error.
const { Kafka, logLevel } = require('kafkajs');
const [servers, password, endMs, ...names] = process.argv.slice(2);
const selectInteger = limit => Math.floor(Math.random() * limit);
async function runTransactions(name) {
  let producer = null;
  for (let number = 1; Date.now() < Number(endMs) || !producer; number++) {
    const recordCount = 1 + selectInteger(selectInteger(4) === 0 ? 300 : 12);
    let outcome = 'aborted';
    try {
      producer ??= new Kafka({ brokers: servers.split(','), clientId: name.replace(/-\d+$/, ''), requestTimeout: 6000, logLevel: logLevel.NOTHING, sasl: { mechanism: 'scram-sha-512', username: 'billing', password } })
        .producer({ idempotent: true, transactionalId: name, maxInFlightRequests: 1, retry: { retries: Number.MAX_SAFE_INTEGER, maxRetryTime: 1000 } });
      await producer.connect();
      const transaction = await producer.transaction();
      const keys = Array.from({ length: recordCount }, (_, index) => index);
      for (let partition = 0; partition < Math.min(3, recordCount); partition++) {
        await transaction.send({ topic: 'events', messages: keys.filter(index => index % 3 === partition).map(index => ({ key: `${name}:${number}:${index}`, value: Buffer.alloc(1000), partition })) });
      }
      await transaction.sendOffsets({ consumerGroupId: name, topics: [{ topic: 'positions', partitions: [{ partition: number % 32, offset: String(number) }] }] });
      if (selectInteger(3) === 0) {
        await transaction.abort();
      } else {
        outcome = 'unknown';
        await transaction.commit();
        outcome = 'committed';
      }
    } catch (error) {
      console.log(Date.now(), 'ERROR', name, 'fatal', error.name, error.message);
      producer.disconnect().catch(() => {});
      producer = null;
      await new Promise(resolve => setTimeout(resolve, 300));
    }
    console.log(Date.now(), 'TRANSACTION', name, number, recordCount, outcome);
  }
}
Promise.all(names.map(runTransactions)).then(() => process.exit(0));
