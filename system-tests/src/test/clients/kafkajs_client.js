// KafkaJS with the settings of docs/using/clients.md. ClientProgram describes the interface.
const readline = require('node:readline')
const { Kafka, Partitioners, logLevel } = require('kafkajs')

const [mode, bootstrapServers, topic] = process.argv.slice(2)
const kafka = new Kafka({
  brokers: bootstrapServers.split(','),
  requestTimeout: 6000,
  logLevel: logLevel.WARN,
  // Standard output is for records.
  logCreator: () => ({ log }) => console.error(JSON.stringify(log)),
})

// Each send() names one partition, and a partition has one send() in progress. docs/using/clients.md says why.
async function produceLines() {
  const admin = kafka.admin()
  const partitionMetadata = (await admin.fetchTopicMetadata({ topics: [topic] })).topics[0].partitions
  await admin.disconnect()
  const selectPartition = Partitioners.DefaultPartitioner()
  const producer = kafka.producer({
    idempotent: true,
    createPartitioner: Partitioners.DefaultPartitioner,
    retry: { retries: Number.MAX_SAFE_INTEGER, maxRetryTime: 1000 },
  })
  await producer.connect()

  const queues = partitionMetadata.map(() => ({ messages: [], lastSend: Promise.resolve() }))
  const sendQueuedMessages = async (queue) => {
    const messages = queue.messages.splice(0)
    if (messages.length > 0) {
      const [{ partition, baseOffset }] = await producer.send({ topic, messages })
      messages.forEach(({ key, value }, index) => console.log(`${partition} ${Number(baseOffset) + index} ${key} ${value}`))
    }
  }
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [key, value] = line.split(':')
    const partition = selectPartition({ topic, partitionMetadata, message: { key } })
    const queue = queues[partition]
    queue.messages.push({ key, value, partition })
    queue.lastSend = queue.lastSend.then(() => sendQueuedMessages(queue))
  }
  await Promise.all(queues.map((queue) => queue.lastSend))
  await producer.disconnect()
}

async function consumeTopic() {
  const consumer = kafka.consumer({ groupId: topic, maxWaitTimeInMs: 500 })
  await consumer.connect()
  await consumer.subscribe({ topics: [topic], fromBeginning: true })
  await consumer.run({
    eachMessage: async ({ partition, message }) =>
      console.log(`${partition} ${message.offset} ${message.key} ${message.value}`),
  })
}

if (mode === 'produce') {
  produceLines()
} else {
  consumeTopic()
}
