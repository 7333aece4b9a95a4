// Arguments as in read_partition.py.
const { Kafka } = require('kafkajs')
const [, , , servers, topic, level, maxBytes, lastOffset] = process.argv
const offsets = []
const exitProcess = () => { console.log(JSON.stringify(offsets)); process.exit(0) }
setTimeout(exitProcess, 25000)
const consumer = new Kafka({ brokers: servers.split(','), logLevel: 0 }).consumer({ groupId: `js-${process.pid}`, readUncommitted: level !== 'read_committed', maxBytesPerPartition: +maxBytes, maxWaitTimeInMs: 200 })
consumer.connect().then(() => consumer.subscribe({ topic, fromBeginning: true })).then(() => consumer.run({ eachMessage: async ({ message }) => { offsets.push(+message.offset); if (message.offset === lastOffset) exitProcess() } }))
