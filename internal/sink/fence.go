package sink

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/region"
)

func (t *topic) transactionalID(subscription, use string) string {
	return fmt.Sprintf("quarry/%s/%s/%s", t.name, subscription, use)
}

// mayTransact tries the right to the transactional IDs on one that no part has, so it fences nobody.
func (t *topic) mayTransact(ctx context.Context, brokers *kgo.Client) error {
	return fence(ctx, brokers, t.transactionalID(string(t.subscription), "check"))
}

// fencePredecessors has the brokers refuse every part of every predecessor, whose sink may have frozen with old values in hand.
// One that still has its subscription connects again. The sink need not have the right to another name's IDs.
func (t *topic) fencePredecessors(ctx context.Context) error {
	brokers, err := t.newClient()
	if err != nil {
		return err
	}
	defer brokers.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(region.MaxSubscriptionParts)
	for _, name := range t.predecessors {
		for part := range region.MaxSubscriptionParts {
			group.Go(func() error {
				err := retry(ctx, t.logger, "Kafka", func() error { return fence(ctx, brokers, t.transactionalID(name, strconv.Itoa(part))) })
				if errors.Is(err, kerr.TransactionalIDAuthorizationFailed) && name != string(t.subscription) {
					return nil
				}
				return err
			})
		}
	}
	return group.Wait()
}

// fence ends the transaction that an ID has open, and has the brokers refuse its producers.
func fence(ctx context.Context, brokers *kgo.Client, id string) error {
	request := kmsg.NewPtrInitProducerIDRequest()
	request.TransactionalID, request.TransactionTimeoutMillis = &id, int32(leastLimit.Milliseconds())
	answer, err := request.RequestWith(ctx, brokers)
	if err == nil {
		err = kerr.ErrorForCode(answer.ErrorCode)
	}
	if err != nil {
		return cannotTransact(id, err)
	}
	return nil
}
