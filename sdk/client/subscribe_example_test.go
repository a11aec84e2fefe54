package client_test

import (
	"context"
	"fmt"
	"log"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// This keeps a copy of a range: its contents first, then every change.
func ExampleClient_Subscribe() {
	c, err := client.New(client.Config{Endpoints: []string{"127.0.0.1:7400"}})
	if err != nil {
		log.Print(err)
		return
	}
	defer c.Close()
	feed, err := c.Subscribe(context.Background(), client.SubscribeOptions{
		Range:       region.Range{Start: []byte("user/"), End: []byte("user0")},
		Contents:    true,
		Deduplicate: true,
	})
	if err != nil {
		log.Print(err)
		return
	}
	defer feed.Close()

	users := map[string]string{}
	for {
		batch, err := feed.Next()
		if err != nil {
			log.Print(err)
			return
		}
		for _, change := range batch.Changes {
			if change.Deleted {
				delete(users, string(change.Key))
			} else {
				users[string(change.Key)] = string(change.Value)
			}
		}
		if batch.Resolved != 0 {
			fmt.Println(len(users), "users, with every change through", batch.Resolved.Time())
		}
	}
}

// Each process that runs this gets its share of the subscription's parts.
func ExampleClient_Work() {
	c, err := client.New(client.Config{Endpoints: []string{"127.0.0.1:7400"}})
	if err != nil {
		log.Print(err)
		return
	}
	defer c.Close()
	log.Print(c.Work(context.Background(), "orders", "worker-1", func(ctx context.Context, part *client.SubscriptionPart) error {
		feed, err := c.Subscribe(ctx, client.SubscribeOptions{Name: "orders", Part: part})
		if err != nil {
			return err
		}
		defer feed.Close()
		for {
			batch, err := feed.Next() // It fails once the part is to move.
			if err != nil {
				return err
			}
			fmt.Println(len(batch.Changes), "changes")
		}
	}))
}
