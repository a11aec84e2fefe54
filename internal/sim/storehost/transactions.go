package storehost

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/server/internal/sim/storehost/table"
)

// A transaction of several keys is run by the host of its first. It registers every key with its
// owner, takes one timestamp, and gives that to each owner, which then holds and commits its keys by
// itself. A key that cannot be registered aborts the rest, so nobody waits while holding anything,
// and the next try draws another key in its place.
// Only a host that fails between those steps can leave a transaction partly committed.

const (
	// roundTimeout bounds a round of transactions up to its timestamps.
	roundTimeout = time.Second
	// ticketLife is how long an owner waits for a timestamp before it takes the sender for dead.
	ticketLife = 3 * roundTimeout
	// maxRoundKeys and maxRoundBytes end a round, so that its messages stay within their limits.
	maxRoundKeys  = region.MaxBatch
	maxRoundBytes = region.MaxMessageBytes / 2
)

// spanning is the state of the transactions of several keys.
type spanning struct {
	// gathering is the round that has yet to begin.
	gathering *round
	// tickets holds the writes that are registered here and wait for their timestamps.
	tickets map[uint64]*write
}

// round is the transactions that go through the steps together, with one message to each owner.
type round struct {
	transactions []*transaction
	keys, bytes  int
}

type transaction struct {
	task      *task
	writes    []*simpb.SimOpenWrite
	leaders   []uint64
	failed    bool
	timestamp region.Timestamp
}

// share is the part of a round that one host owns.
type share struct {
	store   uint64
	writes  []*simpb.SimOpenWrite
	parents []*transaction
	tickets []uint64
}

func (h *Host) transact(t *task, row *table.Row) {
	key := t.key
	if key == nil {
		key = h.keyIn(t, row)
	}
	first := &write{Change: h.drawChange(t, key), hold: t.HoldMillis.Millis(h.rng), credit: uint32(t.index + 1)}
	if count := min(t.Batch.Int(h.rng), maxRoundKeys); count > 1 {
		h.gather(t, first, count)
	} else {
		// A host with too many open writes leaves the work undone, which voids the run.
		_ = h.beginAlone(first, row)
	}
}

// drawChange makes a value of one random word, repeated, which keeps the host's compactions small.
func (h *Host) drawChange(t *task, key []byte) region.Change {
	if h.chance(t.DeleteFraction) {
		return region.Change{Key: key, Deleted: true}
	}
	var word [8]byte
	binary.BigEndian.PutUint64(word[:], h.rng.Uint64())
	length := min(t.ValueBytes.Int(h.rng), region.MaxValueBytes)
	return region.Change{Key: key, Value: bytes.Repeat(word[:], length/len(word)+1)[:length]}
}

// gather draws a transaction's further keys and adds it to the next round.
func (h *Host) gather(t *task, first *write, count int) {
	first.txn = h.newNumber()
	t.unplaced++
	txn := &transaction{task: t, writes: []*simpb.SimOpenWrite{writeToProto(first)}}
	seen, size := map[string]bool{string(first.Key): true}, first.bytes()
	keys := t.further
	for t.further = nil; len(keys) < count-1; {
		keys = append(keys, t.extra.AppendKey(nil, t.extra.Next(h.rng, time.Since(h.clock.zero))))
	}
	for _, key := range keys[:count-1] {
		if seen[string(key)] {
			continue
		}
		w := &write{Change: h.drawChange(t, key), hold: first.hold, txn: first.txn}
		if size+w.bytes() > maxRoundBytes {
			break
		}
		seen[string(key)], size, txn.writes = true, size+w.bytes(), append(txn.writes, writeToProto(w))
	}
	r := h.writes.spanning.gathering
	if r == nil || r.keys+len(txn.writes) > maxRoundKeys || r.bytes+size > maxRoundBytes {
		r = &round{}
		h.writes.spanning.gathering = r
		h.background(func() { h.runRound(r) })
	}
	r.transactions, r.keys, r.bytes = append(r.transactions, txn), r.keys+len(txn.writes), r.bytes+size
}

func (h *Host) runRound(r *round) {
	h.pause(stampGap)
	h.locked(func() {
		if h.writes.spanning.gathering == r {
			h.writes.spanning.gathering = nil
		}
	})
	ctx, cancel := context.WithTimeout(h.ctx, roundTimeout)
	defer cancel()
	shares := h.divide(ctx, r)
	eachShare(shares, h.openShare)
	for _, s := range shares {
		for i, txn := range s.parents {
			if i >= len(s.tickets) || s.tickets[i] == 0 {
				txn.failed = true
			} else if s.writes[i] != txn.writes[0] {
				txn.task.further = append(txn.task.further, s.writes[i].GetVersion().GetKey())
			}
		}
	}
	first, err := h.cfg.Client.Timestamps(ctx, uint64(len(r.transactions)))
	for i, txn := range r.transactions {
		if txn.failed = txn.failed || err != nil; !txn.failed {
			txn.timestamp = first + region.Timestamp(i)
		}
	}
	eachShare(shares, h.stampShare)

	h.mu.Lock()
	defer h.mu.Unlock()
	for _, txn := range r.transactions {
		if txn.task.unplaced--; txn.failed {
			txn.task.blocked = txn.task.blocked || slices.ContainsFunc(txn.leaders, h.isStopped)
			h.redraw(txn.task)
		}
	}
}

// divide asks the map who leads each key of a round. A transaction with a key that nobody does fails.
func (h *Host) divide(ctx context.Context, r *round) map[int]*share {
	var queries []region.Query
	for _, txn := range r.transactions {
		for _, w := range txn.writes {
			queries = append(queries, region.Query{Key: w.GetVersion().GetKey()})
		}
	}
	spans, err := h.cfg.Client.Lookup(ctx, queries)
	shares := map[int]*share{}
	for _, txn := range r.transactions {
		if txn.failed = err != nil; txn.failed {
			continue
		}
		own := spans[:len(txn.writes)]
		spans = spans[len(own):]
		if txn.failed = slices.ContainsFunc(own, func(s region.Span) bool { return s.IsGap() }); txn.failed {
			continue
		}
		for i, w := range txn.writes {
			txn.leaders = append(txn.leaders, own[i].Leader)
			host := h.cfg.Keys.HostOf(own[i].Leader)
			if shares[host] == nil {
				shares[host] = &share{store: own[i].Leader}
			}
			shares[host].writes, shares[host].parents = append(shares[host].writes, w), append(shares[host].parents, txn)
		}
	}
	return shares
}

func eachShare(shares map[int]*share, do func(*share)) {
	var calls sync.WaitGroup
	for _, s := range shares {
		calls.Go(func() { do(s) })
	}
	calls.Wait()
}

func (h *Host) openShare(s *share) {
	// A failure leaves the share without tickets.
	response, _ := call(h, s.store, quickCall, simpb.SimHostServiceClient.OpenWrites, &simpb.OpenWritesRequest{Writes: s.writes})
	s.tickets = response.GetTickets()
}

func (h *Host) stampShare(s *share) {
	if len(s.tickets) != len(s.parents) {
		return
	}
	request := &simpb.StampWritesRequest{Tickets: s.tickets}
	for _, txn := range s.parents {
		request.Timestamps = append(request.Timestamps, uint64(txn.timestamp))
	}
	// An owner that does not hear lets the tickets run out.
	_, _ = call(h, s.store, slowCall, simpb.SimHostServiceClient.StampWrites, request)
}

func (s hostService) OpenWrites(ctx context.Context, request *simpb.OpenWritesRequest) (*simpb.OpenWritesResponse, error) {
	h := s.host
	tickets := make([]uint64, len(request.GetWrites()))
	lapse := func() { h.redeem(tickets, make([]uint64, len(tickets))) }
	for i, message := range request.GetWrites() {
		// A sender that has given up is already trying again, and work for its last try would only make that late too.
		if err := ctx.Err(); err != nil {
			lapse()
			return nil, refusal.From(err)
		}
		w := writeFromProto(message)
		w.Timestamp = 0
		h.locked(func() {
			if len(w.Value) <= region.MaxValueBytes && h.begin(w, h.table.Find(w.Key)) == nil {
				tickets[i] = h.newNumber()
				h.writes.spanning.tickets[tickets[i]] = w
			}
		})
	}
	time.AfterFunc(ticketLife, lapse)
	return &simpb.OpenWritesResponse{Tickets: tickets}, nil
}

func (s hostService) StampWrites(_ context.Context, request *simpb.StampWritesRequest) (*simpb.StampWritesResponse, error) {
	if len(request.GetTickets()) != len(request.GetTimestamps()) {
		return nil, refusal.Invalid.Because("each ticket needs one timestamp")
	}
	s.host.redeem(request.GetTickets(), request.GetTimestamps())
	return &simpb.StampWritesResponse{}, nil
}

// redeem stamps or aborts the writes that still hold these tickets.
func (h *Host) redeem(tickets, timestamps []uint64) {
	for i, ticket := range tickets {
		if ticket == 0 {
			continue
		}
		h.locked(func() {
			w := h.writes.spanning.tickets[ticket]
			if w == nil || h.ctx.Err() != nil {
				return
			}
			delete(h.writes.spanning.tickets, ticket)
			if ts := region.Timestamp(timestamps[i]); ts > w.after {
				h.stamp(w, ts)
			} else {
				h.abort(w)
			}
		})
	}
}
