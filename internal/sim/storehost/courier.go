package storehost

import (
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/keyspace"
)

// courierBytes closes a call to further requests. One of any allowed length then still fits in a message.
const courierBytes = region.MaxMessageBytes / 8

// courier carries one kind of request to other hosts. It has one call open to each, no more often than
// a host syncs, and whatever comes meanwhile shares the next. It needs no lock.
type courier[Request proto.Message, Answer any] struct {
	run  *runner
	keys *keyspace.Map
	// call sends requests to the host of a store, and returns an answer for each.
	call func(store uint64, requests []Request) ([]Answer, error)

	mu sync.Mutex
	// waiting has an entry for each host that a goroutine is serving.
	waiting map[int][]*parcel[Request, Answer]
}

// parcel is the requests of one call.
type parcel[Request, Answer any] struct {
	requests []Request
	bytes    int
	// answers and err are set before done is closed.
	answers []Answer
	err     error
	done    chan struct{}
}

// ask sends a request to a store's host, and waits for its answer.
func (c *courier[Request, Answer]) ask(store uint64, request Request) (answer Answer, err error) {
	host, bytes := c.keys.HostOf(store), proto.Size(request)
	c.mu.Lock()
	parcels, served := c.waiting[host]
	if len(parcels) == 0 || parcels[len(parcels)-1].bytes > courierBytes {
		parcels = append(parcels, &parcel[Request, Answer]{done: make(chan struct{})})
	}
	p := parcels[len(parcels)-1]
	place := len(p.requests)
	p.requests, p.bytes, c.waiting[host] = append(p.requests, request), p.bytes+bytes, parcels
	c.mu.Unlock()
	if !served {
		c.run.spawn(func() { c.serve(host, store) })
	}
	<-p.done
	if p.err != nil {
		return answer, p.err
	}
	return p.answers[place], nil
}

func (c *courier[Request, Answer]) serve(host int, store uint64) {
	for p := c.next(host); p != nil; p = c.next(host) {
		began := time.Now()
		p.answers, p.err = c.call(store, p.requests)
		if p.err == nil && len(p.answers) != len(p.requests) {
			p.err = refusal.Invalid.Because("store %d's host answered %d of %d requests", store, len(p.answers), len(p.requests))
		}
		close(p.done)
		c.run.sleep(minSyncInterval - time.Since(began))
	}
}

func (c *courier[Request, Answer]) next(host int) *parcel[Request, Answer] {
	c.mu.Lock()
	defer c.mu.Unlock()
	parcels := c.waiting[host]
	if len(parcels) == 0 {
		delete(c.waiting, host)
		return nil
	}
	c.waiting[host] = parcels[1:]
	return parcels[0]
}

func newCourier[Request proto.Message, Answer any](run *runner, keys *keyspace.Map, call func(uint64, []Request) ([]Answer, error)) *courier[Request, Answer] {
	return &courier[Request, Answer]{run: run, keys: keys, call: call, waiting: map[int][]*parcel[Request, Answer]{}}
}
