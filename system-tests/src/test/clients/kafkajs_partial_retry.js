// Sends to partitions 0 and 1 in one send(), and again at the end of the input. KnownClientIssuesTest describes the scenario.
const net = require('node:net')
const { once } = require('node:events')
const { Kafka, Partitioners, logLevel } = require('kafkajs')

const [bootstrapServers, topic, delayedPort] = process.argv.slice(2)
const delayedSockets = []

function createSocket({ host, port, onConnect }) {
  const socket = net.connect({ host, port }, onConnect)
  if (port === Number(delayedPort)) {
    delayedSockets.push(socket)
  }
  return socket
}

async function sendRecords() {
  const kafka = new Kafka({ brokers: bootstrapServers.split(','), logLevel: logLevel.NOTHING, socketFactory: createSocket })
  const producer = kafka.producer({ idempotent: true, createPartitioner: Partitioners.DefaultPartitioner })
  const sendValue = async (value) => {
    await producer.send({ topic, messages: [0, 1].map((partition) => ({ partition, key: value, value })) })
    console.log(`acknowledged ${value}`)
  }
  await producer.connect()
  await sendValue('first')
  await once(process.stdin.resume(), 'end')

  // The response from delayedPort arrives after the other broker's.
  delayedSockets.forEach((socket) => socket.pause())
  producer.on(producer.events.REQUEST, () => setImmediate(() => delayedSockets.forEach((socket) => socket.resume())))
  await sendValue('second')
  process.exit(0)
}

sendRecords()
