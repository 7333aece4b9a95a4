// Arguments: SERVERS PRODUCER_COUNT METADATA_MAX_AGE_MS INTERVAL_MS PARTITION... Each producer awaits each send() to one partition, with the manual's settings.
const { setTimeout: sleep } = require('node:timers/promises')
const { Kafka, Partitioners } = require('kafkajs')
const [servers, producerCount, metadataMaxAge, intervalMs, ...partitions] = process.argv.slice(2)
async function runProducer(index) {
  const kafka = new Kafka({ brokers: servers.split(','), requestTimeout: 6000, connectionTimeout: 5000,
    logCreator: () => ({ log }) => console.log(Date.now(), 'LOG', index, log.message.slice(0, 150)) })
  const producer = kafka.producer({ idempotent: true, metadataMaxAge: Number(metadataMaxAge), createPartitioner: Partitioners.DefaultPartitioner, retry: { retries: Number.MAX_SAFE_INTEGER } })
  await sleep(index * 50)
  await producer.connect()
  for (let sequence = 0; ; sequence++) {
    try {
      await producer.send({ topic: 'events', messages: [{ partition: Number(partitions[sequence % 3]), value: `${index}-${sequence}` }] })
      console.log(Date.now(), 'ACK', index, sequence)
    } catch (error) {
      console.log(Date.now(), 'FAILED', index, sequence, String(error))
    }
    await sleep(Math.random() * 2 * intervalMs)
  }
}
for (let index = 0; index < producerCount; index++) runProducer(index)
