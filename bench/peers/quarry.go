package main

import (
	"context"
	"fmt"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/probe"
)

// settleTimeout is how long a cluster has to get every member serving.
const settleTimeout = time.Minute

// quarry drives a Quarry cluster through its public client, with the client's defaults.
type quarry struct {
	life      context.Context
	endpoints []string
	atlas     *atlas
	client    *client.Client
}

func openQuarry(ctx context.Context, o *options, a *atlas) (_ service, err error) {
	q := &quarry{life: ctx, endpoints: o.Endpoints, atlas: a}
	q.client, err = q.connect()
	return q, err
}

func (q *quarry) connect() (*client.Client, error) {
	c, err := client.New(client.Config{Endpoints: q.endpoints})
	if err == nil {
		context.AfterFunc(q.life, c.Close)
	}
	return c, err
}

func (q *quarry) leader(ctx context.Context) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	replicas, err := probe.Until(ctx, q.client, q.endpoints, probe.Replicas.Healthy)
	if err != nil {
		return 0, err
	}
	leader, _ := replicas.Leader()
	for i, endpoint := range q.endpoints {
		if endpoint == leader.Address {
			return i, nil
		}
	}
	return 0, fmt.Errorf("the leader, %s, is not among the endpoints", leader.Address)
}

type quarryStore struct {
	*client.Reporter
	store int
	fleet *fleet
}

func (q *quarry) newStore(ctx context.Context, store int, to *fleet) (reporter, error) {
	s := &quarryStore{store: store, fleet: to}
	s.Reporter = q.client.NewReporter(client.ReporterConfig{OnAnswers: s.answered})
	return s, q.client.RegisterStore(ctx, client.Store{ID: uint64(store + 1), Address: fmt.Sprintf("store%d.invalid:7600", store+1)})
}

func (s *quarryStore) report(first, count int, due time.Duration) {
	var r region.Report
	for n := first; n < first+count; n++ {
		s.fleet.atlas.turn(&r, s.store, n)
		s.fleet.fail(s.Heartbeat(&r, uint64(due)))
	}
	s.Flush()
}

func (s *quarryStore) answered(answers []client.Answer) {
	run := 0
	for i := range answers {
		a := &answers[i]
		// Under a backlog, a region's next report can overtake this one. The final scan judges that.
		if a.Verdict == region.Outdated {
			s.fleet.overtaken.Add(1)
		} else {
			s.fleet.fail(a.Err)
		}
		run++
		if i == len(answers)-1 || answers[i+1].Tag != a.Tag {
			s.fleet.acknowledged(s.store, run, time.Duration(a.Tag))
			run = 0
		}
	}
}

type quarryRouter struct {
	client *client.Client
	atlas  *atlas
}

func (q *quarry) newRouter() (router, error) {
	c, err := q.connect()
	return quarryRouter{c, q.atlas}, err
}

// lookup asks for a key inside the region, as a router would.
func (r quarryRouter) lookup(ctx context.Context, i int, done func(*region.Region, error)) {
	var key [keyBytes + 1]byte
	copy(key[:], r.atlas.key(i))
	r.client.LookupFunc(ctx, []region.Query{{Key: key[:]}}, func(spans []region.Span, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(&spans[0].Region, nil)
	})
}

func (r quarryRouter) size(ctx context.Context, from, to int) (region.Size, error) {
	return r.client.Size(ctx, r.atlas.span(from, to))
}

func (r quarryRouter) scan(ctx context.Context, from, to int, visit func(*region.Region)) error {
	for span, err := range r.client.Scan(ctx, r.atlas.span(from, to), region.Filter{}) {
		if err != nil {
			return err
		}
		visit(&span.Region)
	}
	return nil
}
