// Recording clients of KafkaJS. Arguments: OUTPUT_DIRECTORY PROCESS_NAME SPECIFICATION..., as for JavaClients.
const crypto = require('node:crypto')
const fs = require('node:fs')
const { setTimeout: sleep } = require('node:timers/promises')
const zlib = require('node:zlib')
const { Kafka, Partitioners } = require('kafkajs')

const [directory, processName, ...specifications] = process.argv.slice(2)
const historyFile = fs.openSync(`${directory}/${processName}.history`, 'w')
const hasSignal = (fileName) => fs.existsSync(`${directory}/${fileName}`)

function recordEvent(kind, client, topic = '-', partition = -1, offset = -1, id = '-', number = -1, text = '-') {
  fs.writeSync(historyFile, [process.hrtime.bigint() / 1000n, kind, client, topic, partition, offset, id, number, text.replace(/\s/g, ' ')].join('\t') + '\n')
}

// Each send() names one partition, and a partition has one send() in progress, as the manual requires.
async function runProducer(kafka, { name, topics: topic, rate = 100 }) {
  const admin = kafka.admin()
  const { partitions } = (await admin.fetchTopicMetadata({ topics: [topic] })).topics[0]
  await admin.disconnect()
  const producer = kafka.producer({ idempotent: true, createPartitioner: Partitioners.DefaultPartitioner, retry: { retries: Number.MAX_SAFE_INTEGER } })
  await producer.connect()
  const queues = partitions.map(() => ({ messages: [], lastSend: Promise.resolve() }))
  const sendQueuedMessages = async (queue) => {
    const messages = queue.messages.splice(0)
    if (messages.length > 0) {
      // A send() that succeeds without a result is an acknowledgement without an offset.
      const [{ partition, baseOffset } = { partition: messages[0].partition, baseOffset: -1 }] = await producer.send({ topic, messages })
      messages.forEach(({ headers }, index) => recordEvent('ACK', name, topic, partition, baseOffset < 0 ? -1 : Number(baseOffset) + index, headers.id))
    }
  }
  for (let sequence = 1; !hasSignal('stop-writing'); sequence++) {
    const partition = Math.floor(Math.random() ** 2 * queues.length)
    const message = { partition, key: 'k', value: crypto.randomBytes(crypto.randomInt(1, 2000)), headers: { id: `${name}.${sequence}` } }
    recordEvent('SEND', name, topic, partition, -1, message.headers.id, zlib.crc32(message.value), 'k -')
    const queue = queues[partition]
    queue.messages.push(message)
    queue.lastSend = queue.lastSend.then(() => sendQueuedMessages(queue)).catch((error) => recordEvent('ERROR', name, '-', -1, -1, '-', -1, String(error)))
    await sleep(1000 / rate)
  }
  await Promise.all(queues.map((queue) => queue.lastSend))
}

// `options` is a JSON object for kafka.consumer().
async function runMember(kafka, { name, topics, options = '{}' }) {
  const consumer = kafka.consumer({ groupId: name, ...JSON.parse(options) })
  consumer.on(consumer.events.CRASH, ({ payload }) => recordEvent(payload.restart ? 'ERROR' : 'FATAL', name, '-', -1, -1, '-', -1, String(payload.error)))
  await consumer.connect()
  await consumer.subscribe({ topics: topics.split(','), fromBeginning: true })
  await consumer.run({
    eachMessage: async ({ topic, partition, message: { offset, headers, key, value } }) =>
      recordEvent('READ', name, topic, partition, offset, headers.id, value === null ? -1 : zlib.crc32(value), String(key)),
  })
  while (!hasSignal('stop-reading')) {
    await sleep(200)
  }
}

async function runClient(text) {
  const values = Object.fromEntries(text.split(';').map((pair) => pair.split('=')))
  const kafka = new Kafka({
    brokers: values['bootstrap.servers'].split(','),
    ssl: values.ca_file && { ca: fs.readFileSync(values.ca_file) },
    sasl: values.ca_file && { mechanism: 'scram-sha-512', username: 'billing', password: 'billing-password' },
    logCreator: () => ({ namespace, log: { timestamp, stack, logger, ...fields } }) => console.error(timestamp, values.name, namespace, JSON.stringify(fields).slice(0, 400)),
    ...JSON.parse(values.client_options ?? '{}'),
  })
  try {
    await (values.role === 'producer' ? runProducer : runMember)(kafka, values)
    recordEvent('DONE', values.name)
  } catch (error) {
    recordEvent('FATAL', values.name, '-', -1, -1, '-', -1, String(error))
  }
}

Promise.all(specifications.map(runClient)).then(() => process.exit())
