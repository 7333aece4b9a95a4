// KafkaJS, with one send() in progress. ProducerErrorTest describes the interface.
const readline = require('node:readline')
const { Kafka, Partitioners, logLevel } = require('kafkajs')

const [bootstrapServers, topic, profile] = process.argv.slice(2)
const MAX_MESSAGE_COUNT = 20
const PARTITION_COUNT = 3

async function produceLines() {
  const expiring = profile === 'expiring'
  const kafka = new Kafka({
    brokers: bootstrapServers.split(','),
    logLevel: logLevel.NOTHING,
    ...(expiring && { requestTimeout: 1500 }),
  })
  const producer = kafka.producer({
    idempotent: true,
    createPartitioner: Partitioners.DefaultPartitioner,
    ...(expiring && { retry: { retries: 2 } }),
  })
  await producer.connect()

  const queue = []
  let partition = 0
  const sendQueuedMessages = async () => {
    partition = (partition + 1) % PARTITION_COUNT
    const messages = queue.splice(0, MAX_MESSAGE_COUNT).map((message) => ({ ...message, partition }))
    try {
      for (const { baseOffset } of messages.length > 0 ? await producer.send({ topic, messages }) : []) {
        messages.forEach(({ key }, index) => console.log(`acknowledged ${key} ${partition} ${Number(baseOffset) + index}`))
      }
    } catch (error) {
      messages.forEach(({ key }) => console.log(`failed ${key} ${error.type ?? error.name}`))
    }
  }
  let lastSend = Promise.resolve()
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [key, value] = line.split(':')
    queue.push({ key, value })
    lastSend = lastSend.then(sendQueuedMessages)
  }
  await lastSend
  process.exit(0)
}

produceLines()
