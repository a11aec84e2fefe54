package client_test

import (
	"context"
	"fmt"
	"log"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// A store registers, announces a region, and then keeps its size fresh.
func ExampleReporter() {
	ctx := context.Background()
	c, err := client.New(client.Config{Endpoints: []string{"127.0.0.1:7400"}})
	if err != nil {
		log.Fatal(err)
	}
	if err := c.RegisterStore(ctx, client.Store{ID: 7, Address: "127.0.0.1:9000"}); err != nil {
		log.Fatal(err)
	}
	id, err := c.AllocateIDs(ctx, 1)
	if err != nil {
		log.Fatal(err)
	}

	answered := make(chan client.Answer, 2)
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) {
		for _, answer := range answers {
			answered <- answer
		}
	}})
	report := region.Report{Region: region.Region{ID: id, Epoch: region.Epoch{Version: 1}, Leader: 7, Term: 1, Peers: []uint64{7}}}
	if err := reporter.Announce([]region.Report{report}, 1); err != nil {
		log.Fatal(err)
	}
	report.Counter, report.Bytes = 1, 96<<20
	if err := reporter.Heartbeat(&report, 2); err != nil {
		log.Fatal(err)
	}
	for range 2 {
		answer := <-answered
		fmt.Println("report", answer.Tag, answer.Verdict, "at position", answer.Position)
	}
	c.Close()
}

// A router finds the store that leads a key.
func ExampleRouteCache() {
	ctx := context.Background()
	c, err := client.New(client.Config{Endpoints: []string{"127.0.0.1:7400"}})
	if err != nil {
		log.Fatal(err)
	}
	routes := c.NewRouteCache(ctx, 100_000)
	r, err := routes.Locate(ctx, []byte("user/42"))
	if err != nil {
		log.Fatal(err)
	}
	address, err := routes.Address(ctx, r.Leader)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("region", r.ID, "is led at", address)
	c.Close()
}
