// Package duty has what a store owes the cluster whether it keeps single copies, on storenode, or replicates, on storekit.
package duty

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// A store reports all its regions, and looks for history to discard, this often unless it is told otherwise.
const (
	HeartbeatEvery = 10 * time.Second
	DiscardEvery   = time.Minute
)

// Process is one run of a store.
type Process struct {
	Life    context.Context
	Stop    context.CancelCauseFunc
	Running sync.WaitGroup
	Client  *client.Client
}

// NewProcess returns one that ends with ctx.
func NewProcess(ctx context.Context, c *client.Client) *Process {
	p := &Process{Client: c}
	p.Life, p.Stop = context.WithCancelCause(ctx)
	return p
}

// Fatal stops the process if err is set, and returns it.
func (p *Process) Fatal(err error) error {
	if err != nil {
		p.Stop(err)
	}
	return err
}

// WhileAlive returns a context that also ends with the process.
func (p *Process) WhileAlive(ctx context.Context) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	forget := context.AfterFunc(p.Life, func() { cancel(context.Cause(p.Life)) })
	return ctx, func() { forget(); cancel(nil) }
}

// Every runs a chore at once, and then in each period.
func (p *Process) Every(period time.Duration, chore func()) {
	p.Running.Go(func() {
		for ticks := time.Tick(period); p.Life.Err() == nil; {
			chore()
			select {
			case <-ticks:
			case <-p.Life.Done():
			}
		}
	})
}

// OnUnmapped passes on the keys whose feeds wait for a report, until the process ends.
func (p *Process) OnUnmapped(feed *storefeed.Store, report func([]region.Range)) {
	p.Running.Go(func() {
		for {
			select {
			case list := <-feed.Unmapped():
				report(list)
			case <-p.Life.Done():
				return
			}
		}
	})
}

// Timestamps returns the first of some new ones, which prove that the process still had its store when it was called.
func (p *Process) Timestamps(ctx context.Context, count int) (region.Timestamp, error) {
	first, err := p.Client.Timestamps(ctx, uint64(count))
	if errors.Is(err, client.ErrFenced) {
		p.Stop(err)
	}
	return first, err
}

// Insist repeats a call to the replicas through any outage. It fails only if the process stops, as it does if they refuse the call.
func (p *Process) Insist(call func() error) error {
	if p.Fatal(Retry(p.Life, refusal.Retryable, call)) != nil {
		return context.Cause(p.Life)
	}
	return nil
}

// Listen opens the port for feed servers, and fills in what every store registers with. The client must know its cluster's ID.
func (p *Process) Listen(config storefeed.ListenConfig, store *client.Store) (*storefeed.Server, error) {
	server := storefeed.NewServer(p.Client.ClusterID())
	address, err := server.Listen(p.Life, config)
	p.Running.Go(server.Wait)
	store.Address, store.InheritsExpiry = cmp.Or(store.Address, address), true
	return server, err
}

// The pause between two tries doubles from the first to the longest.
const firstPause, longestPause = 10 * time.Millisecond, 500 * time.Millisecond

// Retry calls try until again is false of its error, or ctx ends. It returns the last error.
func Retry(ctx context.Context, again func(error) bool, try func() error) error {
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		if err := try(); err == nil || !again(err) || !wake.Sleep(ctx, pause) {
			return err
		}
	}
}
