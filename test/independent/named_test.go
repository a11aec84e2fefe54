package independent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

type checkpointKind string

const (
	// resumed is a takeover, and the checkpoint that it started from.
	resumed checkpointKind = "resumed"
	// attempted is a takeover that got no answer, and may have happened all the same.
	attempted checkpointKind = "attempted"
	// consumed is the moment before a consumer says that it has dealt with a resolved timestamp.
	consumed checkpointKind = "consumed"
	// confirmed is a save that succeeded, and fenced one that got ErrFenced.
	confirmed checkpointKind = "confirmed"
	fenced    checkpointKind = "fenced"
	// listed is a read of the checkpoint.
	listed checkpointKind = "listed"
)

// checkpointCall is one event in the life of a named subscription. Its consumers are numbered in order.
type checkpointCall struct {
	kind       checkpointKind
	sent, back time.Duration
	consumer   int
	stamp      region.Timestamp
}

// namedRecord is all that one named subscription's consumers saw of its checkpoint.
type namedRecord struct {
	name    string
	created region.Timestamp
	calls   []checkpointCall
}

func (r namedRecord) check(f findings) {
	// A consumer is deposed once the next has resumed, and may be from when that one began to.
	deposed, challenged := map[int]time.Duration{}, map[int]time.Duration{}
	for _, c := range r.calls {
		if c.kind == resumed {
			deposed[c.consumer-1] = c.back
		}
		if c.kind == resumed || c.kind == attempted {
			challenged[c.consumer-1] = c.sent
		}
	}
	after := func(times map[int]time.Duration, consumer int, at time.Duration) bool {
		since, ever := times[consumer]
		return ever && since < at
	}
	for _, c := range r.calls {
		switch {
		case c.kind == confirmed && after(deposed, c.consumer, c.sent):
			f.add("fencing", "%s took a save from a deposed consumer: %+v", r.name, c)
		case c.kind == fenced && !after(challenged, c.consumer, c.back):
			f.add("fencing", "%s refused its present consumer: %+v", r.name, c)
		case c.kind == resumed || c.kind == listed:
			least, most := r.created, r.created
			for _, other := range r.calls {
				if other.kind == consumed && other.sent < c.back && !after(deposed, other.consumer, other.sent) {
					most = max(most, other.stamp)
				}
				if other.kind != consumed && other.kind != fenced && other.back < c.sent {
					least = max(least, other.stamp)
				}
			}
			if c.stamp > most {
				f.add("checkpoint ahead", "%s: %+v, with only %d consumed", r.name, c, most)
			}
			if c.stamp < least {
				f.add("checkpoint fell", "%s: %+v, after %d", r.name, c, least)
			}
		}
	}
}

// named is a named subscription that one consumer after another takes over.
type named struct {
	options client.SubscribeOptions
	keys    region.Range
	calls   tape[checkpointCall]
	feeds   tape[feed]
}

func (f *feedClients) startNamed(manual bool) {
	n := &named{options: client.SubscribeOptions{Name: fmt.Sprint("named-", len(f.named)), ManualCheckpoint: manual}, keys: f.someKeys()}
	_, err := f.client.SaveSubscription(f.ctx, client.NamedSubscription{Name: n.options.Name, Range: n.keys, Checkpoint: f.first})
	require.NoError(f.t, err)
	f.named = append(f.named, n)
	ctx, rng, consumer := f.readers.ctx, random(950+len(f.named)), 0
	f.readers.repeat(100*time.Millisecond, func() {
		sent := now()
		if s, err := f.client.Subscription(ctx, n.options.Name); err == nil {
			n.calls.add(checkpointCall{kind: listed, sent: sent, back: now(), stamp: s.Checkpoint})
		}
	})
	f.readers.Go(func() {
		// Some consumers stay long enough for the client's own save, which comes after 5 s.
		for ; ctx.Err() == nil; rest(ctx, time.Duration(50<<rng.IntN(8))*time.Millisecond) {
			consumer++
			sent, id, own := now(), consumer, rand.New(rand.NewPCG(rng.Uint64(), 0))
			subscription, err := f.client.Subscribe(ctx, n.options)
			if err != nil {
				n.calls.add(checkpointCall{kind: attempted, sent: sent, back: now(), consumer: id})
				if ctx.Err() == nil {
					f.t.Errorf("resuming %s: %v", n.options.Name, err)
				}
				return
			}
			n.calls.add(checkpointCall{kind: resumed, sent: sent, back: now(), consumer: id, stamp: subscription.After()})
			f.readers.Go(func() {
				if err := n.consume(ctx, own, subscription, id); err != nil && ctx.Err() == nil {
					f.t.Errorf("consumer %d of %s: %v", id, n.options.Name, err)
				}
			})
		}
	})
}

// consume reads and confirms until it is fenced, or leaves with a batch in hand that it has not dealt with.
func (n *named) consume(ctx context.Context, rng *rand.Rand, subscription *client.Subscription, id int) error {
	s := &subscriber{feed: feed{name: fmt.Sprint(n.options.Name, " consumer ", id), keys: n.keys, after: subscription.After(), unfinished: true}}
	defer func() {
		_ = subscription.Close() // A deposed consumer's last save is refused.
		n.feeds.add(s.feed)
	}()
	note := func(kind checkpointKind, sent time.Duration) {
		n.calls.add(checkpointCall{kind: kind, sent: sent, back: now(), consumer: id, stamp: region.Timestamp(s.resolved.Load())})
	}
	for rng.IntN(100) != 0 {
		var err error
		sent, confirm := now(), rng.IntN(6) == 0
		if confirm || !n.options.ManualCheckpoint {
			note(consumed, sent)
		}
		if confirm {
			if err = subscription.Checkpoint(ctx); err == nil {
				note(confirmed, sent)
			}
		} else {
			err = s.next(subscription)
		}
		if errors.Is(err, client.ErrFenced) {
			note(fenced, sent)
			return nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}
