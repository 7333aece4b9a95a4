// Alternates firstOutcome and commits, with concurrent send() calls, until the first error.
// Arguments: bootstrap servers, topic, the first outcome, mode. Prints the committed values and the number of errors last.
const { Kafka, logLevel } = require('kafkajs')
const [servers, topic, firstOutcome, mode] = process.argv.slice(2)
;(async () => {
  const producer = new Kafka({ brokers: servers.split(','), logLevel: logLevel.NOTHING }).producer({ transactionalId: topic, idempotent: true, maxInFlightRequests: 1 })
  await producer.connect()
  const committedValues = []
  let errorCount = 0
  for (let index = 0; index < 16 && errorCount < 1; index++) {
    const startMs = Date.now()
    const transaction = await producer.transaction()
    const messages = Array.from({ length: 12 }, (_, partition) => ({ partition, value: `${index}-${partition}` }))
    const sendOffsets = () => transaction.sendOffsets({ consumerGroupId: topic, topics: [{ topic, partitions: [{ partition: 0, offset: `${index}` }] }] })
    const outcome = index % 2 ? 'commit' : firstOutcome
    try {
      const results = await Promise.allSettled([...messages.map(message => transaction.send({ topic, messages: [message] })), ...(mode === 'concurrent-offsets' ? [sendOffsets()] : [])])
      const failure = results.find(result => result.reason)
      if (failure) throw failure.reason
      if (mode !== 'concurrent-offsets') await sendOffsets()
      await transaction[outcome]()
      if (outcome === 'commit') committedValues.push(...messages.map(message => message.value))
    } catch (error) {
      errorCount++
      console.log(`transaction ${index} after ${Date.now() - startMs} ms: ${error}`)
      if (await transaction.abort().catch(error => console.log(`abort: ${error}`) || true)) break
    }
  }
  console.log(JSON.stringify({ committedValues, errorCount }))
  process.exit(0)
})()
