// Load clients for franz-go, sarama and kafka-go. Usage: goclients BOOTSTRAP_SERVERS MODE NAME DEADLINE_UNIX_S [KEY=VALUE]...
// Each output line is a Unix time in milliseconds, an event type and its fields.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/IBM/sarama"
	kafkago "github.com/segmentio/kafka-go"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"
	"github.com/twmb/franz-go/pkg/sasl/scram"
)

var (
	servers    []string
	name       string
	runContext context.Context
	background = context.Background()
	options    = map[string]string{"topic": "events", "partitions": "3", "codec": "0", "output": "copies", "interval": "20", "abort": "4"}
	outputLock sync.Mutex
	modes      = map[string]func(){}
)

func logEvent(fields ...any) {
	outputLock.Lock()
	defer outputLock.Unlock()
	fmt.Println(time.Now().UnixMilli(), strings.ReplaceAll(strings.TrimSpace(fmt.Sprintln(fields...)), "\n", " "))
}
func getInteger(key string) int { value, _ := strconv.Atoi(options[key]); return value }
func hasOption(key string) bool { return options[key] != "" }
func isRunning() bool           { return runContext.Err() == nil }
func sleepInterval()            { time.Sleep(time.Duration(getInteger("interval")) * time.Millisecond) }
func checkError(err error) {
	if err != nil {
		logEvent("FATAL", err)
		os.Exit(1)
	}
}
func createValue(key string) []byte { return []byte(strings.Repeat(key, 10)) }
func shouldAbort(index int) bool    { return getInteger("abort") > 0 && index%getInteger("abort") == 1 }

func getKgoOptions(extra ...kgo.Opt) []kgo.Opt {
	codecs := []kgo.CompressionCodec{kgo.NoCompression(), kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.ZstdCompression()}
	result := []kgo.Opt{kgo.SeedBrokers(servers...), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(codecs[getInteger("codec")]), kgo.FetchIsolationLevel(kgo.ReadCommitted())}
	if hasOption("debug") {
		result = append(result, kgo.WithLogger(kgo.BasicLogger(os.Stderr, kgo.LogLevel(getInteger("debug")), func() string { return fmt.Sprint(time.Now().UnixMilli(), " LOG ") })))
	}
	if hasOption("old") {
		result = append(result, kgo.MaxVersions(kversion.V3_7_0()))
	}
	if hasOption("user") {
		result = append(result, kgo.SASL(scram.Auth{User: options["user"], Pass: options["password"]}.AsSha512Mechanism()))
	}
	if hasOption("kip848") {
		result = append(result, kgo.ServerSideBalancer())
	}
	if hasOption("instance") {
		result = append(result, kgo.InstanceID(name))
	}
	return append(result, extra...)
}

func createSaramaConfig() *sarama.Config {
	config := sarama.NewConfig()
	if hasOption("max") {
		config.Version = sarama.MaxVersion
	}
	if hasOption("retries") {
		config.Producer.Retry.Max = getInteger("retries")
	}
	if hasOption("debug") {
		sarama.Logger = log.New(os.Stderr, "0 LOG ", log.Lmicroseconds)
	}
	config.Producer.Idempotent, config.Producer.RequiredAcks, config.Net.MaxOpenRequests = true, sarama.WaitForAll, 1
	config.Producer.Return.Successes, config.Producer.Partitioner = true, sarama.NewManualPartitioner
	config.Producer.Compression = sarama.CompressionCodec(getInteger("codec"))
	config.Consumer.IsolationLevel, config.Consumer.Return.Errors = sarama.ReadCommitted, true
	if !hasOption("newest") {
		config.Consumer.Offsets.Initial = sarama.OffsetOldest
	}
	return config
}

func produceRecords(send func(key string, partition int32)) {
	for index := 0; isRunning(); sleepInterval() {
		for count := rand.Intn(6); count >= 0; count-- {
			keyIndex := index
			if hasOption("repeat") && index%2 == 0 {
				keyIndex = 0
			}
			send(fmt.Sprint(name, ":", keyIndex), int32(rand.Intn(getInteger("partitions"))))
			index++
		}
	}
}

func produceWithKgo() {
	client, err := kgo.NewClient(getKgoOptions()...)
	checkError(err)
	produceRecords(func(key string, partition int32) {
		client.Produce(background, &kgo.Record{Topic: options["topic"], Partition: partition, Key: []byte(key), Value: createValue(key)}, func(record *kgo.Record, err error) {
			if err == nil {
				logEvent("ACK", key, partition, record.Offset)
			} else {
				logEvent("FAILED", key, err)
			}
		})
	})
	client.Flush(background)
}

func createSaramaMessage(topic, key string, partition int32) *sarama.ProducerMessage {
	return &sarama.ProducerMessage{Topic: topic, Partition: partition, Key: sarama.StringEncoder(key), Value: sarama.ByteEncoder(createValue(key))}
}

func produceWithSarama() {
	producer, err := sarama.NewAsyncProducer(servers, createSaramaConfig())
	checkError(err)
	var group sync.WaitGroup
	group.Go(func() {
		for message := range producer.Successes() {
			logEvent("ACK", message.Key, message.Partition, message.Offset)
		}
	})
	group.Go(func() {
		for failure := range producer.Errors() {
			logEvent("FAILED", failure.Msg.Key, failure.Err)
		}
	})
	produceRecords(func(key string, partition int32) { producer.Input() <- createSaramaMessage(options["topic"], key, partition) })
	time.Sleep(2 * time.Second)
	producer.AsyncClose()
	group.Wait()
}

func produceWithKafkaGo() {
	writer := &kafkago.Writer{Addr: kafkago.TCP(servers...), Topic: options["topic"], RequiredAcks: kafkago.RequireAll, BatchTimeout: 5 * time.Millisecond, Async: hasOption("async"), Compression: kafkago.Compression(getInteger("codec"))}
	produceRecords(func(key string, _ int32) {
		if err := writer.WriteMessages(background, kafkago.Message{Key: []byte(key), Value: createValue(key)}); err != nil {
			logEvent("FAILED", key, err)
		} else {
			logEvent("ACK", key, -1, -1)
		}
	})
	writer.Close()
}

func transactWithKgo() {
	var client *kgo.Client
	for index := 0; isRunning(); index++ {
		if client == nil {
			client, _ = kgo.NewClient(getKgoOptions(kgo.TransactionalID(name))...)
		}
		err, outcome := client.BeginTransaction(), "aborted"
		if err == nil {
			var records []*kgo.Record
			for count := 0; count < 6; count++ {
				key := fmt.Sprint(name, ":", index, ":", count)
				records = append(records, &kgo.Record{Topic: options["topic"], Partition: int32(count % getInteger("partitions")), Key: []byte(key), Value: createValue(key)})
			}
			sendError := client.ProduceSync(background, records...).FirstErr()
			if sendError != nil {
				logEvent("ERROR", "send", sendError)
			} else if !shouldAbort(index) {
				outcome = "committed"
			}
			err = client.EndTransaction(background, outcome == "committed")
		}
		if err != nil {
			logEvent("ERROR", outcome, err)
			outcome = map[string]string{"committed": "unknown", "aborted": "aborted"}[outcome]
			client.Close()
			client = nil
		}
		logEvent("TX", index, outcome)
		sleepInterval()
	}
}

func transactWithSarama() {
	var producer sarama.SyncProducer
	for index := 0; isRunning(); index++ {
		var err error
		if producer == nil {
			config := createSaramaConfig()
			config.Producer.Transaction.ID = name
			if producer, err = sarama.NewSyncProducer(servers, config); err != nil {
				logEvent("ERROR", "init", err)
				producer = nil
				time.Sleep(200 * time.Millisecond)
				continue
			}
		}
		outcome := "aborted"
		if err = producer.BeginTxn(); err == nil {
			var messages []*sarama.ProducerMessage
			for count := 0; count < 6; count++ {
				messages = append(messages, createSaramaMessage(options["topic"], fmt.Sprint(name, ":", index, ":", count), int32(count%getInteger("partitions"))))
			}
			if sendError := producer.SendMessages(messages); sendError != nil {
				logEvent("ERROR", "send", sendError.(sarama.ProducerErrors)[0].Err)
			} else if !shouldAbort(index) {
				outcome = "committed"
			}
			if outcome == "committed" {
				err = producer.CommitTxn()
			} else {
				err = producer.AbortTxn()
			}
		}
		if err != nil {
			logEvent("ERROR", outcome, err)
			outcome = map[string]string{"committed": "unknown", "aborted": "aborted"}[outcome]
			producer.Close()
			producer = nil
		}
		logEvent("TX", index, outcome)
		sleepInterval()
	}
}

func logFetchErrors(fetches kgo.Fetches) {
	fetches.EachError(func(topic string, partition int32, err error) {
		if !errors.Is(err, context.DeadlineExceeded) {
			logEvent("ERROR", "fetch", err)
		}
	})
}

func copyWithKgo() {
	for isRunning() {
		session, err := kgo.NewGroupTransactSession(getKgoOptions(kgo.TransactionalID(name), kgo.ConsumerGroup(options["group"]), kgo.ConsumeTopics(options["topic"]))...)
		checkError(err)
		for index := 0; isRunning() && err == nil; index++ {
			fetches := session.PollFetches(runContext)
			logFetchErrors(fetches)
			if err = session.Begin(); err != nil {
				break
			}
			promise := kgo.AbortingFirstErrPromise(session.Client())
			fetches.EachRecord(func(record *kgo.Record) {
				session.Produce(background, &kgo.Record{Topic: options["output"], Partition: record.Partition, Key: record.Key}, promise.Promise())
			})
			var committed bool
			committed, err = session.End(background, kgo.TransactionEndTry(promise.Err() == nil && !shouldAbort(index)))
			logEvent("COPY", fetches.NumRecords(), committed)
			sleepInterval()
		}
		if err != nil {
			logEvent("ERROR", "session", err)
		}
		session.Close()
	}
}

func consumeWithKgo() {
	client, err := kgo.NewClient(getKgoOptions(kgo.ConsumerGroup(options["group"]), kgo.ConsumeTopics(options["topic"]), kgo.DisableAutoCommit(), kgo.BlockRebalanceOnPoll())...)
	checkError(err)
	for isRunning() {
		fetches := client.PollFetches(runContext)
		logFetchErrors(fetches)
		fetches.EachRecord(func(record *kgo.Record) { logEvent("READ", "k="+string(record.Key), record.Partition, record.Offset) })
		if err := client.CommitUncommittedOffsets(background); err != nil {
			logEvent("ERROR", "commit", err)
		}
		client.AllowRebalance()
		sleepInterval()
	}
	client.CloseAllowingRebalance()
}

type saramaHandler struct {
	handleClaim func(sarama.ConsumerGroupSession, sarama.ConsumerGroupClaim) error
}

func (saramaHandler) Setup(session sarama.ConsumerGroupSession) error {
	logEvent("SESSION", session.GenerationID(), session.Claims())
	return nil
}
func (saramaHandler) Cleanup(sarama.ConsumerGroupSession) error { return nil }
func (handler saramaHandler) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	return handler.handleClaim(session, claim)
}

func runSaramaGroup(config *sarama.Config, handler saramaHandler) {
	group, err := sarama.NewConsumerGroup(servers, options["group"], config)
	checkError(err)
	go func() {
		for err := range group.Errors() {
			logEvent("ERROR", "group", err)
		}
	}()
	for isRunning() {
		if err := group.Consume(runContext, []string{options["topic"]}, handler); err != nil {
			logEvent("ERROR", "consume", err)
			time.Sleep(200 * time.Millisecond)
		}
	}
	group.Close()
}

func consumeWithSarama() {
	config := createSaramaConfig()
	config.Consumer.Offsets.AutoCommit.Enable = !hasOption("manual")
	runSaramaGroup(config, saramaHandler{func(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
		for message := range claim.Messages() {
			logEvent("READ", "k="+string(message.Key), message.Partition, message.Offset)
			session.MarkMessage(message, "")
			if hasOption("manual") && len(claim.Messages()) == 0 {
				session.Commit()
			}
		}
		return nil
	}})
}

// Each partition has one transactional ID. After an error the session ends, so that the next one starts at the committed offsets.
func copyWithSarama() {
	config := createSaramaConfig()
	config.Consumer.Offsets.AutoCommit.Enable = false
	runSaramaGroup(config, saramaHandler{func(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
		producerConfig := createSaramaConfig()
		producerConfig.Producer.Transaction.ID = fmt.Sprint(options["group"], "-", claim.Partition())
		producer, err := sarama.NewSyncProducer(servers, producerConfig)
		if err != nil {
			return err
		}
		defer producer.Close()
		for message := range claim.Messages() {
			messages := []*sarama.ProducerMessage{createSaramaMessage(options["output"], string(message.Key), message.Partition)}
			for len(claim.Messages()) > 0 && len(messages) < 1000 {
				message = <-claim.Messages()
				messages = append(messages, createSaramaMessage(options["output"], string(message.Key), message.Partition))
			}
			if err = producer.BeginTxn(); err == nil {
				if err = producer.SendMessages(messages); err == nil {
					if err = producer.AddMessageToTxnWithGroupMetadata(message, sarama.NewConsumerGroupMetadataFromSession(session, options["group"], nil), nil); err == nil {
						err = producer.CommitTxn()
					}
				}
			}
			logEvent("COPY", len(messages), err == nil)
			if err != nil {
				producer.AbortTxn()
				return err
			}
			sleepInterval()
		}
		return nil
	}})
}

func consumeWithKafkaGo() {
	config := kafkago.ReaderConfig{Brokers: servers, GroupID: options["group"], Topic: options["topic"], CommitInterval: time.Duration(getInteger("commit")) * time.Millisecond,
		ErrorLogger: kafkago.LoggerFunc(func(format string, arguments ...any) { logEvent("ERROR", fmt.Sprintf(format, arguments...)) })}
	if hasOption("committed") {
		config.IsolationLevel = kafkago.ReadCommitted
	}
	reader := kafkago.NewReader(config)
	for isRunning() {
		message, err := reader.FetchMessage(runContext)
		if err == nil {
			logEvent("READ", fmt.Sprintf("k=%s", strings.Trim(strconv.Quote(string(message.Key)), `"`)), message.Partition, message.Offset)
			err = reader.CommitMessages(runContext, message)
		}
		if err != nil && isRunning() {
			logEvent("ERROR", "reader", err)
		}
	}
	reader.Close()
}

func main() {
	servers, name = strings.Split(os.Args[1], ","), os.Args[3]
	deadline, _ := strconv.ParseFloat(os.Args[4], 64)
	runContext, _ = context.WithDeadline(background, time.UnixMilli(int64(deadline*1000)))
	options["group"] = name
	for _, argument := range os.Args[5:] {
		key, value, _ := strings.Cut(argument, "=")
		options[key] = value
	}
	for mode, run := range map[string]func(){"kgo-produce": produceWithKgo, "sarama-produce": produceWithSarama, "kafkago-produce": produceWithKafkaGo,
		"kgo-transact": transactWithKgo, "sarama-transact": transactWithSarama, "kgo-copy": copyWithKgo, "sarama-copy": copyWithSarama,
		"kgo-consume": consumeWithKgo, "sarama-consume": consumeWithSarama, "kafkago-consume": consumeWithKafkaGo} {
		modes[mode] = run
	}
	modes[os.Args[2]]()
	logEvent("END")
}
