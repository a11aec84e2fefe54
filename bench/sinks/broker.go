// Command sinks is a stand-in for Kafka, with the topic "changes". It prints its address, and keeps everything in memory.
package main

import (
	"fmt"
	"log"

	"github.com/twmb/franz-go/pkg/kfake"
)

func main() {
	brokers, err := kfake.NewCluster(kfake.SeedTopics(8, "changes"))
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(brokers.ListenAddrs()[0])
	select {}
}
