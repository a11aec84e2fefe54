// Command released-subscriber follows a named subscription over gRPC, as docs/feeds.md said to at
// 5e95b76. It is built with that commit's generated stubs. Don't bring it up to date.
//
//	released-subscriber REPLICA NAME
//
// It prints the contents, and then each change, once a resolved timestamp has passed it.
package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"quarry.example/quarry/api/quarryv1"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func dial(address string) *grpc.ClientConn {
	return must(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials())))
}

type version struct {
	key       string
	timestamp uint64
}

type subscriber struct {
	registry quarryv1.FeedRegistryServiceClient
	named    *quarryv1.Subscription
	contents bool
}

func main() {
	ctx := context.Background()
	s := subscriber{registry: quarryv1.NewFeedRegistryServiceClient(dial(os.Args[1])), contents: true}
	for _, named := range must(s.registry.ListSubscriptions(ctx, &quarryv1.ListSubscriptionsRequest{})).GetSubscriptions() {
		if named.GetName() == os.Args[2] {
			s.named = named
		}
	}
	resume := &quarryv1.SaveSubscriptionRequest{
		Subscription: &quarryv1.Subscription{Name: s.named.GetName(), Range: s.named.GetRange()}, ResumeToken: rand.Uint64() | 1,
	}
	s.named = must(s.registry.SaveSubscription(ctx, resume)).GetSubscription()
	for attempt := 0; ; attempt++ {
		servers := must(s.registry.ListFeedServers(ctx, &quarryv1.ListFeedServersRequest{})).GetServers()
		if len(servers) > 0 {
			if err := s.follow(ctx, servers[attempt%len(servers)].GetAddress()); status.Code(err) == codes.OutOfRange {
				log.Fatal(err)
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (s *subscriber) follow(ctx context.Context, address string) error {
	conn := dial(address)
	defer conn.Close()
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	const patience = 2 * time.Second
	silence := time.AfterFunc(patience, hangUp)
	stream, err := quarryv1.NewFeedServiceClient(conn).Subscribe(ctx, &quarryv1.SubscribeRequest{
		Range: s.named.GetRange(), After: s.named.GetCheckpoint(), Contents: s.contents, ResolvedEveryMillis: 100,
	})
	held := map[version][]byte{}
	for err == nil {
		var message *quarryv1.SubscribeResponse
		message, err = stream.Recv()
		silence.Reset(patience)
		for _, change := range message.GetChanges() {
			held[version{string(change.GetKey()), change.GetTimestamp()}] = change.GetValue()
		}
		if message.GetResolved() != 0 {
			s.apply(held, message.GetResolved())
		}
	}
	return err
}

func (s *subscriber) apply(held map[version][]byte, resolved uint64) {
	for _, v := range slices.SortedFunc(maps.Keys(held), func(a, b version) int { return cmp.Compare(a.timestamp, b.timestamp) }) {
		if v.timestamp <= resolved {
			fmt.Printf("%s=%s\n", v.key, held[v])
			delete(held, v)
		}
	}
	s.named.Checkpoint, s.contents = resolved, false
	must(s.registry.SaveSubscription(context.Background(), &quarryv1.SaveSubscriptionRequest{Subscription: s.named, MustExist: true}))
}
