// Arguments: BOOTSTRAP_SERVERS GROUP TOPIC FETCH_BYTES. Prints "PARTITION OFFSET VALUE" for each committed record, and commits it.
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/Shopify/sarama"
)

type handler struct{}

func (handler) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (handler) Cleanup(sarama.ConsumerGroupSession) error { return nil }
func (handler) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for message := range claim.Messages() {
		fmt.Println(message.Partition, message.Offset, string(message.Value))
		session.MarkMessage(message, "")
	}
	return nil
}

func main() {
	config := sarama.NewConfig()
	config.Version = sarama.V2_1_0_0
	config.Consumer.IsolationLevel = sarama.ReadCommitted
	config.Consumer.Offsets.Initial = sarama.OffsetOldest
	config.Consumer.Offsets.Retention = time.Hour
	config.Consumer.Return.Errors = true
	fetchBytes, _ := strconv.Atoi(os.Args[4])
	config.Consumer.Fetch.Default = int32(fetchBytes)
	group, err := sarama.NewConsumerGroup(strings.Split(os.Args[1], ","), os.Args[2], config)
	if err != nil {
		panic(err)
	}
	go func() {
		for err := range group.Errors() {
			fmt.Println("error", err)
		}
	}()
	for {
		if err := group.Consume(context.Background(), []string{os.Args[3]}, handler{}); err != nil {
			fmt.Println("error", err)
			time.Sleep(time.Second)
		}
	}
}
