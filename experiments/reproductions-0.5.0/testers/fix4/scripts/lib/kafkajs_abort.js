// Ends a transaction of one record, then commits one of four, five times. Arguments: bootstrap servers, topic, the first outcome, mode.
const { Kafka, logLevel } = require('kafkajs')
const [servers, topic, outcome, mode] = process.argv.slice(2)
;(async () => {
  const producer = new Kafka({ brokers: servers.split(','), logLevel: logLevel.NOTHING }).producer({ transactionalId: topic, idempotent: true, maxInFlightRequests: 1 })
  await producer.connect()
  const committedValues = []
  let errorCount = 0
  for (let index = 0; index < 10; index++) {
    const transaction = await producer.transaction()
    const messages = (index % 2 ? [0, 1, 2, 3] : [0]).map(position => ({ value: `${index}-${position}`, ...(mode === 'keyless' ? {} : { partition: position % 3 }) }))
    try {
      if (mode === 'send-per-partition') {
        await Promise.all([0, 1, 2].map(partition => messages.filter(message => message.partition === partition))
          .filter(batch => batch.length).map(batch => transaction.send({ topic, messages: batch })))
      } else {
        await transaction.send({ topic, messages })
      }
      await transaction.sendOffsets({ consumerGroupId: topic, topics: [{ topic, partitions: [{ partition: 0, offset: `${index}` }] }] })
      await transaction[index % 2 ? 'commit' : outcome]()
      if (index % 2 || outcome === 'commit') committedValues.push(...messages.map(message => message.value))
    } catch (error) {
      errorCount++
      console.log(`transaction ${index}: ${error}`)
      await transaction.abort().catch(error => console.log(`abort: ${error}`))
    }
  }
  console.log(JSON.stringify({ committedValues, errorCount }))
  process.exit(0)
})()
