package storehost

import (
	"context"
	"time"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/server/internal/sim/storehost/table"
)

// ticketTTL is how long a participant waits for a timestamp before it takes the coordinator for dead.
// It counts from the deadline for opening the writes, until which the coordinator may wait for other hosts.
const ticketTTL = 5 * stampTimeout / 2

// participant opens and stamps writes for coordinators, on this host or another.
type participant struct {
	run    *runner
	table  *table.Table
	writes *writeSet

	// tickets holds the writes that wait for a timestamp, by the ID that their coordinator was given.
	tickets map[uint64]*write
}

func (p *participant) OpenWrites(ctx context.Context, request *simpb.OpenWritesRequest) (*simpb.OpenWritesResponse, error) {
	tickets := make([]uint64, len(request.GetWrites()))
	abort := func() { p.resolve(tickets, make([]uint64, len(tickets))) }
	for i, message := range request.GetWrites() {
		// A coordinator that has given up is already retrying, and finishing this call would only delay that.
		if err := ctx.Err(); err != nil {
			abort()
			return nil, refusal.From(err)
		}
		w := writeFromProto(message)
		w.Timestamp = 0
		if len(w.Value) > region.MaxValueBytes {
			continue
		}
		p.run.lockedInTurn(func() {
			if err := p.writes.begin(w, p.table.Find(w.Key)); err == nil {
				tickets[i] = p.writes.ids.next()
				p.tickets[tickets[i]] = w
			}
		})
	}
	deadline, _ := ctx.Deadline()
	time.AfterFunc(max(time.Until(deadline), 0)+ticketTTL, abort)
	return &simpb.OpenWritesResponse{Tickets: tickets}, nil
}

func (p *participant) StampWrites(_ context.Context, request *simpb.StampWritesRequest) (*simpb.StampWritesResponse, error) {
	if len(request.GetTickets()) != len(request.GetTimestamps()) {
		return nil, refusal.Invalid.Because("each ticket needs one timestamp")
	}
	p.resolve(request.GetTickets(), request.GetTimestamps())
	return &simpb.StampWritesResponse{}, nil
}

// resolve stamps the writes that still have these tickets, or aborts those whose timestamp is 0 or
// too early. It is called without the lock.
func (p *participant) resolve(tickets, timestamps []uint64) {
	for i, ticket := range tickets {
		if ticket == 0 {
			continue
		}
		p.run.lockedInTurn(func() {
			w := p.tickets[ticket]
			if w == nil || p.run.ctx.Err() != nil {
				return
			}
			delete(p.tickets, ticket)
			if ts := region.Timestamp(timestamps[i]); ts > w.after {
				p.writes.stamp(w, ts)
			} else {
				p.writes.abort(w)
			}
		})
	}
}

// unstamped returns the set of writes that wait for their coordinators.
func (p *participant) unstamped() map[*write]bool {
	writes := map[*write]bool{}
	for _, w := range p.tickets {
		writes[w] = true
	}
	return writes
}
