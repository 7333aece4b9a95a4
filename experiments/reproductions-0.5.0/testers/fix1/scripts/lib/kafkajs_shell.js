// Runs one call of KafkaJS for each input line, and prints "ok" or "error MESSAGE". Arguments: bootstrap servers, client settings as JSON.
const { Kafka, logLevel } = require('kafkajs')
const kafka = new Kafka({ brokers: process.argv[2].split(','), logLevel: logLevel.NOTHING, ...JSON.parse(process.argv[3] || '{}') })
let producer, transaction, consumer, admin

async function runCall(name, ...words) {
  if (name === 'init') {
    producer = kafka.producer({ transactionalId: words[0], idempotent: true, maxInFlightRequests: 1 })
    await producer.connect()
  } else if (name === 'begin') {
    transaction = await producer.transaction()
  } else if (name === 'send') {
    await transaction.send({ topic: words[0], messages: [{ partition: 0, key: words[1], value: words[2] }] })
  } else if (name === 'offsets') {
    await transaction.sendOffsets({ consumerGroupId: words[0], topics: [{ topic: words[1], partitions: [{ partition: 0, offset: words[2] }] }] })
  } else if (name === 'join') {
    consumer = kafka.consumer({ groupId: words[0] })
    await consumer.connect()
    await consumer.subscribe({ topics: ['events'] })
    await consumer.run({ autoCommit: false, eachMessage: async () => {} })
  } else if (name === 'commit' && words.length) {
    await consumer.commitOffsets([{ topic: 'events', partition: 0, offset: words[0] }])
  } else if (name === 'leave') {
    await consumer.disconnect()
  } else if (name === 'admin') {
    admin = kafka.admin()
    await admin.connect()
  } else if (name === 'describe') {
    await admin.describeGroups([words[0]])
  } else if (name === 'delete') {
    await admin.deleteGroups([words[0]])
  } else if (name === 'alter') {
    await admin.setOffsets({ groupId: words[0], topic: 'events', partitions: [{ partition: 0, offset: words[1] }] })
  } else {
    await transaction[name]()
  }
}

;(async () => {
  for await (const line of require('readline').createInterface({ input: process.stdin })) {
    console.log(await runCall(...line.split(' ')).then(() => 'ok', error => `error ${error} ${JSON.stringify(error.groups || '').slice(0, 200)}`))
  }
})()
