package main

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/IBM/sarama"
	kafkago "github.com/segmentio/kafka-go"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

func init() {
	modes["sarama-admin"], modes["kgo-admin"], modes["kafkago-admin"], modes["kafkago-commit"] = administerWithSarama, administerWithKgo, administerWithKafkaGo, commitWithKafkaGo
}

func createKadmClient() *kadm.Client {
	client, err := kgo.NewClient(kgo.SeedBrokers(servers...))
	checkError(err)
	return kadm.NewClient(client)
}

func commitWithKadm(admin *kadm.Client, group, topic string, offset int64) error {
	offsets := kadm.Offsets{}
	offsets.AddOffset(topic, 0, offset, -1)
	return admin.CommitAllOffsets(background, group, offsets)
}

// Reads the state through a new client.
func readState(kind, subject string) string {
	admin := createKadmClient()
	defer admin.Close()
	switch kind {
	case "offset":
		offsets, _ := admin.FetchOffsets(background, subject)
		if offset, found := offsets.Lookup("events", 0); found {
			return fmt.Sprint(offset.At)
		}
	case "retention":
		configs, _ := admin.DescribeTopicConfigs(background, subject)
		for _, config := range configs[0].Configs {
			if config.Key == "retention.ms" {
				return config.MaybeValue()
			}
		}
	case "partitions":
		if topics, _ := admin.ListTopics(background, subject); topics[subject].Err == nil {
			return fmt.Sprint(len(topics[subject].Partitions))
		}
	}
	return "none"
}

// Repeats a failed call up to five times, and compares the resulting state.
func checkCall(label, kind, subject, expected string, call func() error) {
	var failures []error
	for len(failures) < 5 {
		err := call()
		if err == nil {
			break
		}
		failures = append(failures, err)
	}
	time.Sleep(300 * time.Millisecond)
	actual := readState(kind, subject)
	logEvent("CALL", label, "is_correct="+fmt.Sprint(actual == expected), "actual="+actual, "failure_count="+fmt.Sprint(len(failures)), failures)
}

type adminCalls struct {
	createTopic, deleteTopic, addPartitions, deleteGroup, deleteOffset func(string) error
	setRetention, replaceRetention                                     func(string, string) error
	commitOffset                                                       func(string, int64) error
}

func runAdminCalls(calls adminCalls) {
	commitFromOtherClient := func(group string) {
		other := createKadmClient()
		defer other.Close()
		checkError(commitWithKadm(other, group, "events", 3))
	}
	for round := 0; round < 3; round++ {
		topic, group := name+"-topic", fmt.Sprint(name, "-group-", round)
		checkCall("create", "partitions", topic, "1", func() error { return calls.createTopic(topic) })
		checkCall("set", "retention", topic, "9000000", func() error { return calls.setRetention(topic, "9000000") })
		other, value := createKadmClient(), "8000000"
		other.AlterTopicConfigs(background, []kadm.AlterConfig{{Name: "retention.ms", Value: &value}}, topic)
		checkCall("set-after-other", "retention", topic, "9500000", func() error { return calls.setRetention(topic, "9500000") })
		other.AlterTopicConfigs(background, []kadm.AlterConfig{{Name: "retention.ms", Value: &value}}, topic)
		checkCall("replace-after-other", "retention", topic, "9600000", func() error { return calls.replaceRetention(topic, "9600000") })
		other.Close()
		checkCall("grow", "partitions", topic, "2", func() error { return calls.addPartitions(topic) })
		checkCall("delete", "partitions", topic, "none", func() error { return calls.deleteTopic(topic) })
		checkCall("first-commit", "offset", group, "1", func() error { return calls.commitOffset(group, 1) })
		commitFromOtherClient(group)
		switch round {
		case 0:
			checkCall("commit", "offset", group, "2", func() error { return calls.commitOffset(group, 2) })
		case 1:
			checkCall("delete-offset", "offset", group, "none", func() error { return calls.deleteOffset(group) })
		default:
			checkCall("delete-group", "offset", group, "none", func() error { return calls.deleteGroup(group) })
		}
	}
}

func administerWithSarama() {
	admin, err := sarama.NewClusterAdmin(servers, createSaramaConfig())
	checkError(err)
	runAdminCalls(adminCalls{
		createTopic:   func(topic string) error { return admin.CreateTopic(topic, &sarama.TopicDetail{NumPartitions: 1, ReplicationFactor: 3}, false) },
		deleteTopic:   admin.DeleteTopic,
		addPartitions: func(topic string) error { return admin.CreatePartitions(topic, 2, nil, false) },
		deleteGroup:   admin.DeleteConsumerGroup,
		deleteOffset:  func(group string) error { return admin.DeleteConsumerGroupOffset(group, "events", 0) },
		setRetention: func(topic, value string) error {
			return admin.IncrementalAlterConfig(sarama.TopicResource, topic, map[string]sarama.IncrementalAlterConfigsEntry{"retention.ms": {Value: &value}}, false)
		},
		replaceRetention: func(topic, value string) error {
			return admin.AlterConfig(sarama.TopicResource, topic, map[string]*string{"retention.ms": &value}, false)
		},
		commitOffset: func(group string, offset int64) error {
			response, err := admin.AlterConsumerGroupOffsets(group, map[string]map[int32]sarama.OffsetAndMetadata{"events": {0: {Offset: offset, LeaderEpoch: -1}}}, nil)
			if err == nil && response.Errors["events"][0] != sarama.ErrNoError {
				return response.Errors["events"][0]
			}
			return err
		}})
}

func administerWithKgo() {
	admin := createKadmClient()
	getAlterError := func(responses kadm.AlterConfigsResponses, err error) error {
		if err != nil {
			return err
		}
		return responses[0].Err
	}
	runAdminCalls(adminCalls{
		createTopic: func(topic string) error { _, err := admin.CreateTopic(background, 1, 3, nil, topic); return err },
		deleteTopic: func(topic string) error { _, err := admin.DeleteTopic(background, topic); return err },
		addPartitions: func(topic string) error {
			responses, err := admin.UpdatePartitions(background, 2, topic)
			return errors.Join(err, responses.Error())
		},
		deleteGroup: func(group string) error { _, err := admin.DeleteGroup(background, group); return err },
		deleteOffset: func(group string) error {
			responses, err := admin.DeleteOffsets(background, group, kadm.TopicsSet{"events": {0: {}}})
			return errors.Join(err, responses.Error())
		},
		setRetention: func(topic, value string) error {
			return getAlterError(admin.AlterTopicConfigs(background, []kadm.AlterConfig{{Name: "retention.ms", Value: &value}}, topic))
		},
		replaceRetention: func(topic, value string) error {
			return getAlterError(admin.AlterTopicConfigsState(background, []kadm.AlterConfig{{Name: "retention.ms", Value: &value}}, topic))
		},
		commitOffset: func(group string, offset int64) error { return commitWithKadm(admin, group, "events", offset) }})
}

func commitOffsetWithKafkaGo(client *kafkago.Client, group string, partition int, offset int64) error {
	response, err := client.OffsetCommit(background, &kafkago.OffsetCommitRequest{GroupID: group, GenerationID: -1, Topics: map[string][]kafkago.OffsetCommit{"events": {{Partition: partition, Offset: offset}}}})
	if err != nil {
		return err
	}
	return response.Topics["events"][0].Error
}

func administerWithKafkaGo() {
	client := &kafkago.Client{Addr: kafkago.TCP(servers...)}
	runAdminCalls(adminCalls{
		createTopic: func(topic string) error {
			response, err := client.CreateTopics(background, &kafkago.CreateTopicsRequest{Topics: []kafkago.TopicConfig{{Topic: topic, NumPartitions: 1, ReplicationFactor: 3}}})
			if err != nil {
				return err
			}
			return response.Errors[topic]
		},
		deleteTopic: func(topic string) error {
			response, err := client.DeleteTopics(background, &kafkago.DeleteTopicsRequest{Topics: []string{topic}})
			if err != nil {
				return err
			}
			return response.Errors[topic]
		},
		addPartitions: func(topic string) error {
			response, err := client.CreatePartitions(background, &kafkago.CreatePartitionsRequest{Topics: []kafkago.TopicPartitionsConfig{{Name: topic, Count: 2}}})
			if err != nil {
				return err
			}
			return response.Errors[topic]
		},
		deleteGroup: func(group string) error {
			response, err := client.DeleteGroups(background, &kafkago.DeleteGroupsRequest{GroupIDs: []string{group}})
			if err != nil {
				return err
			}
			return response.Errors[group]
		},
		deleteOffset: func(group string) error {
			response, err := client.OffsetDelete(background, &kafkago.OffsetDeleteRequest{GroupID: group, Topics: map[string][]int{"events": {0}}})
			if err != nil {
				return err
			}
			return response.Error
		},
		setRetention: func(topic, value string) error {
			response, err := client.IncrementalAlterConfigs(background, &kafkago.IncrementalAlterConfigsRequest{Resources: []kafkago.IncrementalAlterConfigsRequestResource{
				{ResourceType: kafkago.ResourceTypeTopic, ResourceName: topic, Configs: []kafkago.IncrementalAlterConfigsRequestConfig{{Name: "retention.ms", Value: value}}}}})
			if err != nil {
				return err
			}
			return response.Resources[0].Error
		},
		replaceRetention: func(topic, value string) error {
			response, err := client.AlterConfigs(background, &kafkago.AlterConfigsRequest{Resources: []kafkago.AlterConfigRequestResource{
				{ResourceType: kafkago.ResourceTypeTopic, ResourceName: topic, Configs: []kafkago.AlterConfigRequestConfig{{Name: "retention.ms", Value: value}}}}})
			if err != nil {
				return err
			}
			return response.Errors[kafkago.AlterConfigsResponseResource{Type: int8(kafkago.ResourceTypeTopic), Name: topic}]
		},
		commitOffset: func(group string, offset int64) error { return commitOffsetWithKafkaGo(client, group, 0, offset) }})
}

// One goroutine for each partition commits through a shared Client, and awaits each response.
func commitWithKafkaGo() {
	client := &kafkago.Client{Addr: kafkago.TCP(servers...)}
	for isRunning() && commitOffsetWithKafkaGo(client, name, 0, 0) != nil {
		sleepInterval()
	}
	var group sync.WaitGroup
	for partition := range getInteger("partitions") {
		group.Go(func() {
			for offset := int64(1); isRunning() && offset <= 100; offset++ {
				if err := commitOffsetWithKafkaGo(client, name, partition, offset); err != nil {
					logEvent("ERROR", err)
				} else {
					logEvent("COMMIT", partition, offset)
				}
				sleepInterval()
			}
		})
	}
	group.Wait()
}
