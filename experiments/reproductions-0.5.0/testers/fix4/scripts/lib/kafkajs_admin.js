// Deletes the records of three partitions up to the high watermark for each input line, and prints "ok" or "error MESSAGE".
const { Kafka, logLevel } = require('kafkajs')
;(async () => {
  const admin = new Kafka({ brokers: process.argv[2].split(','), logLevel: logLevel.NOTHING }).admin()
  await admin.connect()
  for await (const topic of require('readline').createInterface({ input: process.stdin })) {
    await admin.fetchTopicMetadata({ topics: [topic] })
    console.log(await admin.deleteTopicRecords({ topic, partitions: [0, 1, 2].map(partition => ({ partition, offset: '-1' })) })
      .then(() => 'ok', error => `error ${error} ${(error.partitions || []).map(entry => `${entry.partition}:${entry.error}`)}`))
  }
})()
