const { Kafka, logLevel, CompressionTypes } = require('kafkajs')
const [servers, topic, mode] = process.argv.slice(2)
setTimeout(() => process.exit(3), 40000)
;(async () => {
  const isTransactional = mode === 'transaction'
  const producer = new Kafka({ brokers: servers.split(','), logLevel: logLevel.NOTHING }).producer({ idempotent: true, transactionalId: isTransactional ? topic : undefined })
  await producer.connect()
  for (let round = 0; round < 30; round++) {
    const messages = [...Array(12).keys()].map((i) => ({ partition: 0, value: `${round}-${i}`, key: round % 3 == 1 && i == 3 && !process.env.CONTROL ? null : `${round}-${i}` }))
    const sender = isTransactional ? await producer.transaction() : producer
    let result = 'OK', offset = -1
    try {
      offset = Number((await sender.send({ topic, messages, compression: mode === 'gzip' ? CompressionTypes.GZIP : 0 }))[0].baseOffset)
      if (isTransactional) await sender.commit()
    } catch (error) {
      result = error.type ?? error.message
      if (isTransactional) await sender.abort()
    }
    messages.forEach((m, i) => console.log(JSON.stringify([m.value, m.key !== null, result, offset + i])))
  }
  process.exit()
})()
