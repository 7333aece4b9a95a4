// Commits through one kafka-go Client. Usage: kafkago SERVER concurrent|deadline|cancel
package main

import (
	"bufio"
	"context"
	"fmt"
	"math/rand"
	"os"
	"sync"
	"sync/atomic"
	"time"

	kafka "github.com/segmentio/kafka-go"
)

var client = &kafka.Client{Addr: kafka.TCP(os.Args[1]), Transport: &kafka.Transport{}}

func commitOffset(callContext context.Context, partition int, offset int64) error {
	response, err := client.OffsetCommit(callContext, &kafka.OffsetCommitRequest{GroupID: os.Args[2], GenerationID: -1,
		Topics: map[string][]kafka.OffsetCommit{"commits": {{Partition: partition, Offset: offset}}}})
	if err != nil {
		return err
	}
	return response.Topics["commits"][0].Error
}

func commitConcurrently() {
	var failureCount atomic.Int32
	var goroutines sync.WaitGroup
	for partition := range 6 {
		goroutines.Go(func() {
			for offset := range int64(100) {
				if commitOffset(context.Background(), partition, offset) != nil {
					failureCount.Add(1)
				}
				time.Sleep(time.Duration(rand.Intn(20)) * time.Millisecond)
			}
		})
	}
	goroutines.Wait()
	fmt.Printf("commit_count=600 failure_count=%d\n", failureCount.Load())
}

// Each line of input starts the next step.
func abandonCommit() {
	input := bufio.NewScanner(os.Stdin)
	fmt.Println(commitOffset(context.Background(), 0, 100))
	input.Scan()
	callContext, cancel := context.WithCancel(context.Background())
	if os.Args[2] == "deadline" {
		callContext, cancel = context.WithTimeout(context.Background(), time.Second)
	}
	time.AfterFunc(1100*time.Millisecond, cancel)
	commitOffset(callContext, 0, 200)
	input.Scan()
	fmt.Println(commitOffset(context.Background(), 0, 150))
	input.Scan()
}

func main() {
	for commitOffset(context.Background(), 0, 0) != nil {
		time.Sleep(time.Second)
	}
	if os.Args[2] == "concurrent" {
		commitConcurrently()
	} else {
		abandonCommit()
	}
}
