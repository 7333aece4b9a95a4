// Usage: kafkajs.js SERVERS create|alter|consume TOPIC
const { createInterface } = require('node:readline')
const { Kafka, ConfigResourceTypes, logLevel } = require('kafkajs')
const [servers, mode, topic] = process.argv.slice(2)
const brokers = servers.split(',')

async function createTopics() {
  let successCount = 0
  for (let index = 0; index < 12; index++) {
    const admin = new Kafka({ brokers, logLevel: logLevel.NOTHING, connectionTimeout: 300, retry: { retries: 0 } }).admin()
    await admin.connect()
    await admin.createTopics({ topics: [{ topic: `${topic}-${index}`, numPartitions: 1, replicationFactor: 3 }], waitForLeaders: false })
      .then(() => successCount++, () => {})
  }
  console.log(`call_count=12 success_count=${successCount}`)
}

// Each line of input has a value of segment.ms, and the maximum number of calls that set it.
async function alterSettings() {
  const admin = new Kafka({ brokers, logLevel: logLevel.NOTHING, requestTimeout: 800 }).admin()
  await admin.connect()
  await admin.fetchTopicOffsets(topic)
  console.log('connected')
  for await (const line of createInterface({ input: process.stdin })) {
    const [value, callCount] = line.split(' ')
    let result
    for (let index = 0; index < callCount && result !== 'acknowledged'; index++) {
      result = await admin.alterConfigs({ resources: [{ type: ConfigResourceTypes.TOPIC, name: topic, configEntries: [{ name: 'segment.ms', value }] }] })
        .then(() => 'acknowledged', error => error.name)
    }
    console.log(result)
  }
}

async function consumeRecords() {
  const consumer = new Kafka({ brokers, logCreator: () => ({ log }) => console.log(Date.now(), 'LOG', log.message, log.error ?? '', log.memberId ?? '') })
    .consumer({ groupId: topic, sessionTimeout: 6000, heartbeatInterval: 1000, maxWaitTimeInMs: 500 })
  await consumer.connect()
  await consumer.subscribe({ topic, fromBeginning: true })
  await consumer.run({ eachMessage: async ({ message }) => console.log(Date.now(), 'READ', String(message.key)) })
  await new Promise(() => {})
}

({ create: createTopics, alter: alterSettings, consume: consumeRecords })[mode]().then(() => process.exit(0))
