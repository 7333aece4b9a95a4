// Runs one KafkaJS call for each input line. Argument: bootstrap servers. requestTimeout is 2 s, to shorten the packet loss.
const { Kafka, logLevel } = require('kafkajs')
const kafka = new Kafka({ brokers: process.argv[2].split(','), logLevel: logLevel.NOTHING, requestTimeout: 2000 })
let producer, transaction

async function runCall(name, ...words) {
  if (name === 'init') {
    producer = kafka.producer({ transactionalId: words[0], idempotent: true, maxInFlightRequests: 1 })
    await producer.connect()
  } else if (name === 'begin') {
    transaction = await producer.transaction()
  } else if (name === 'offsets') {
    await transaction.sendOffsets({ consumerGroupId: words[0], topics: [{ topic: 'events', partitions: [{ partition: +words[1], offset: words[2] }] }] })
  } else {
    await transaction[name]()
  }
}

;(async () => {
  for await (const line of require('readline').createInterface({ input: process.stdin })) {
    console.log(await runCall(...line.split(' ')).then(() => 'ok', error => `error ${error}`))
  }
})()
