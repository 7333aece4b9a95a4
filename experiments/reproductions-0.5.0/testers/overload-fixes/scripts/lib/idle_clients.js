// KafkaJS clients that are idle for PAUSE_MS before each step. Arguments: ROLE BOOTSTRAP_SERVERS. Prints one line per result.
const { setTimeout: sleep } = require('node:timers/promises')
const { Kafka, Partitioners, logLevel } = require('kafkajs')
const [role, servers] = process.argv.slice(2)
const PAUSE_MS = 6500
const kafka = new Kafka({ brokers: servers.split(','), logLevel: logLevel.ERROR })

async function runStep(name, index, step) {
  await sleep(index ? PAUSE_MS : 0)
  const startMs = Date.now()
  await step()
  console.log(`${name} ${role}-${index} ${(Date.now() - startMs) / 1000}`)
}

async function runTransactions() {
  const producer = kafka.producer({ transactionalId: role, idempotent: true, maxInFlightRequests: 1, createPartitioner: Partitioners.DefaultPartitioner })
  await producer.connect()
  for (let index = 0; ; index++) {
    const transaction = await producer.transaction()
    try {
      await runStep('send', index, () => transaction.send({ topic: 'events', messages: [{ partition: 0, value: `${role}-${index}` }] }))
      if (role === 'kafkajs-offsets') {
        await runStep('offsets', index, () => transaction.sendOffsets({ consumerGroupId: role, topics: [{ topic: 'events', partitions: [{ partition: 0, offset: `${index}` }] }] }))
      }
      await runStep('commit', index, () => transaction.commit())
    } catch (error) {
      console.log(`error ${role}-${index} ${error}`)
      await transaction.abort()
    }
  }
}

async function runConsumer() {
  const consumer = kafka.consumer({ groupId: role })
  await consumer.connect()
  await consumer.subscribe({ topic: 'events', fromBeginning: true })
  await consumer.run({ autoCommitThreshold: 1, eachMessage: ({ message }) => runStep('read', Number(message.offset), async () => {}) })
}

(role === 'kafkajs-consumer' ? runConsumer() : runTransactions()).catch((error) => { console.log(`error ${role} ${error}`); process.exit(1) })
