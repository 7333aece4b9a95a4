// Arguments: SERVERS PRODUCER_COUNT METADATA_MAX_AGE_MS INTERVAL_MS PARTITION... Each producer has the manual's settings, and one loop of send() calls for each partition.
const { setTimeout: sleep } = require('node:timers/promises')
const { Kafka, Partitioners } = require('kafkajs')
const [servers, producerCount, metadataMaxAge, intervalMs, ...partitions] = process.argv.slice(2)
async function runProducer(index) {
  const kafka = new Kafka({ brokers: servers.split(','), requestTimeout: 6000, connectionTimeout: 5000,
    logCreator: () => ({ log }) => console.log(Date.now(), 'LOG', index * partitions.length, log.message.slice(0, 150)) })
  const producer = kafka.producer({ idempotent: true, metadataMaxAge: Number(metadataMaxAge), createPartitioner: Partitioners.DefaultPartitioner, retry: { retries: Number.MAX_SAFE_INTEGER } })
  await sleep(index * 50)
  await producer.connect()
  partitions.forEach(async (partition, loopIndex) => {
    const loopId = index * partitions.length + loopIndex
    for (let sequence = 0; ; sequence++) {
      try {
        await producer.send({ topic: 'events', messages: [{ partition: Number(partition), value: `${loopId}-${sequence}` }] })
        console.log(Date.now(), 'ACK', loopId, sequence)
      } catch (error) {
        console.log(Date.now(), 'FAILED', loopId, sequence, String(error))
      }
      await sleep(Math.random() * 2 * intervalMs)
    }
  })
}
for (let index = 0; index < producerCount; index++) runProducer(index)
