// Executes the commands of RefusedRequestTest: kafkajs_client.js BOOTSTRAP_SERVERS TOPIC.
const readline = require('node:readline')
const { ConfigResourceTypes, Kafka, Partitioners, logLevel } = require('kafkajs')

const [bootstrapServers, topic] = process.argv.slice(2)
const kafka = new Kafka({ brokers: bootstrapServers.split(','), logLevel: logLevel.NOTHING })
const producer = kafka.producer({ transactionalId: topic, idempotent: true, createPartitioner: Partitioners.DefaultPartitioner })
const consumer = kafka.consumer({ groupId: topic })
const admin = kafka.admin()
let transaction

const commands = {
  async connect() {
    await Promise.all([producer.connect(), consumer.connect(), admin.connect()])
    await consumer.subscribe({ topic })
    await consumer.run({ autoCommit: false, eachMessage: async () => {} })
  },
  async begin_transaction() {
    transaction = await producer.transaction()
  },
  commit_transaction: () => transaction.commit(),
  abort_transaction: () => transaction.abort(),
  send_record: (value) => transaction.send({ topic, messages: [{ value }] }),
  send_offset: (offset) =>
    transaction.sendOffsets({ consumerGroupId: `${topic}-source`, topics: [{ topic, partitions: [{ partition: 0, offset }] }] }),
  commit_offset: (offset) => consumer.commitOffsets([{ topic, partition: 0, offset }]),
  delete_group: (groupId) => admin.deleteGroups([groupId]),
  delete_topic: () => admin.deleteTopics({ topics: [topic] }),
  delete_records: () => admin.deleteTopicRecords({ topic, partitions: [{ partition: 0, offset: '-1' }] }),
  set_retention: (value) =>
    admin.alterConfigs({ resources: [{ type: ConfigResourceTypes.TOPIC, name: topic, configEntries: [{ name: 'retention.ms', value }] }] }),
}

async function executeCommands() {
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [name, argument] = line.split(' ')
    console.log(await commands[name](argument).then(() => 'ok', (error) => `failed: ${error}`))
  }
}

executeCommands()
