package independent

import (
	"fmt"
	"slices"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// orderRequest adds an order, which has an ID if that was acknowledged, or cancels one.
type orderRequest struct {
	order      client.Order
	cancels    uint64
	replica    uint64
	sent, back time.Duration
	// refused says that an addition was surely not saved, or that a cancellation was not acknowledged.
	refused bool
}

// givenStep is a step that a store was given. The Go client shows no serial.
type givenStep struct {
	order         client.Order
	store, serial uint64
	back          time.Duration
}

// listing has the pending orders and those that ended since the lister's last, up to the end number through.
type listing struct {
	orders           []client.Order
	replica, through uint64
	sent, back       time.Duration
}

type orderRecord struct {
	requests   []orderRequest
	deliveries []givenStep
	listings   []listing
	effects    []effect
	minorities []minority
}

func (r orderRecord) inMinority(replica uint64, sent, back time.Duration) bool {
	return mapRecord{minorities: r.minorities}.inMinority(call{replica: replica, sent: sent, back: back})
}

func contentOf(o client.Order) string { return fmt.Sprint(o.Region.ID, o.Other.ID, o.Steps) }

// endings returns the orders that have ended, by ID. Every replica must tell the same of each.
func (r orderRecord) endings(f findings) map[uint64]client.Order {
	ended, numbered := map[uint64]client.Order{}, map[uint64]uint64{}
	for _, l := range r.listings {
		for _, o := range l.orders {
			if o.Outcome == client.OrderPending {
				continue
			}
			first, known := ended[o.ID]
			if known && (first.Outcome != o.Outcome || first.EndNumber != o.EndNumber) || !known && numbered[o.EndNumber] != 0 {
				f.add("one ending", "replica %d has %+v, against %+v and order %d", l.replica, o, first, numbered[o.EndNumber])
			}
			ended[o.ID], numbered[o.EndNumber] = o, o.ID
		}
	}
	return ended
}

func (r orderRecord) check() findings {
	f := findings{}
	ended := r.endings(f)
	r.checkSurvival(f, ended)
	r.checkDeliveries(f)
	r.checkEffects(f, ended)
	return f
}

// checkSurvival requires that an order of which anyone has heard is never lost, nor its ID given to another.
func (r orderRecord) checkSurvival(f findings, ended map[uint64]client.Order) {
	heard, contents := map[uint64]time.Duration{}, map[uint64]string{}
	hear := func(o client.Order, at time.Duration) {
		if content, known := contents[o.ID]; known && content != contentOf(o) {
			f.add("one order", "order %d is both %s and %s", o.ID, content, contentOf(o))
		}
		if first, known := heard[o.ID]; !known || at < first {
			heard[o.ID], contents[o.ID] = at, contentOf(o)
		}
	}
	for _, q := range r.requests {
		if q.order.ID != 0 {
			hear(q.order, q.back)
		}
		if (q.order.ID != 0 || q.cancels != 0 && !q.refused) && r.inMinority(q.replica, q.sent, q.back) {
			f.add("minority", "%+v was acknowledged", q)
		}
	}
	for _, d := range r.deliveries {
		hear(d.order, d.back)
	}
	for id, at := range heard {
		end, known := ended[id]
		if !known {
			f.add("order lost", "order %d, heard of at %v, never ended", id, at)
		}
		for _, l := range r.listings {
			if l.sent > at && l.through < end.EndNumber && !slices.ContainsFunc(l.orders, func(o client.Order) bool { return o.ID == id }) {
				f.add("order lost", "order %d, heard of at %v, is not in replica %d's list at %v", id, at, l.replica, l.sent)
			}
		}
	}
}

// checkDeliveries requires that each step goes to the region's leader, at one epoch only, and the first at the one that was named.
func (r orderRecord) checkDeliveries(f findings) {
	asked, led, epochs, serials := map[string][]client.Order{}, map[string]uint64{}, map[orderStep]region.Epoch{}, map[[2]uint64]string{}
	guardOf := func(g region.Region) string { return fmt.Sprint(g.ID, g.Epoch, g.Term) }
	for _, q := range r.requests {
		if !q.refused {
			asked[contentOf(q.order)] = append(asked[contentOf(q.order)], q.order)
		}
	}
	for _, e := range r.effects {
		led[guardOf(e.after)] = e.after.Leader
	}
	for _, d := range r.deliveries {
		o := d.order
		// Only orders change peers here. But a later step gets whatever version the region has when the map shows the one before.
		changes := len(slices.DeleteFunc(slices.Clone(o.Steps[:o.Index]), func(s client.Step) bool { return s.Kind == client.TransferLeader }))
		named := slices.ContainsFunc(asked[contentOf(o)], func(a client.Order) bool {
			first, given := a.Region.Epoch, o.Region.Epoch
			return (a.ID == 0 || a.ID == o.ID) && a.Other.Epoch == o.Other.Epoch && first.ConfVer+uint64(changes) == given.ConfVer &&
				(first.Version == given.Version || o.Index > 0 && o.Other.ID == 0 && first.Version < given.Version)
		})
		if !named {
			f.add("guard", "store %d was given %+v, which nobody ordered at that epoch", d.store, o)
		}
		if at, known := epochs[orderStep{o.ID, o.Index}]; known && at != o.Region.Epoch {
			f.add("guard", "store %d was given %+v, and that step had been given at %v", d.store, o, at)
		}
		if led[guardOf(o.Region)] != d.store {
			f.add("wrong store", "store %d was given %+v", d.store, o)
		}
		name, step := [2]uint64{o.ID, d.serial}, fmt.Sprint(o.Index, guardOf(o.Region), guardOf(o.Other))
		if earlier, known := serials[name]; known && d.serial != 0 && earlier != step {
			f.add("serial", "order and serial %v stand for both %s and %s", name, earlier, step)
		}
		serials[name], epochs[orderStep{o.ID, o.Index}] = step, o.Region.Epoch
	}
}

// checkEffects holds each order's outcome against what the stores did.
func (r orderRecord) checkEffects(f findings, ended map[uint64]client.Order) {
	done, endSeen := map[orderStep]time.Duration{}, map[uint64]time.Duration{}
	for _, l := range r.listings {
		for _, o := range l.orders {
			if at, known := endSeen[o.ID]; o.Outcome != client.OrderPending && (!known || l.back < at) {
				endSeen[o.ID] = l.back
			}
		}
	}
	for _, e := range r.effects {
		// A merge has a second entry, for the region that it ends.
		if e.order == 0 || e.before.ID != e.after.ID {
			continue
		}
		if earlier, twice := done[e.orderStep]; twice {
			f.add("at most once", "%+v had taken effect at %v", e, earlier)
		}
		if at, known := endSeen[e.order]; known && at < e.at {
			f.add("after the end", "%+v, though its order was listed as %v at %v", e, ended[e.order].Outcome, at)
		}
		done[e.orderStep] = e.at
	}
	for id, o := range ended {
		for i, step := range o.Steps {
			at, happened := done[orderStep{id, i}]
			if o.Outcome == client.OrderDone && !happened && !r.elected(o.Region.ID, step) {
				f.add("done", "step %d of %+v never happened", i, o)
			}
			if o.Outcome == client.OrderDeclined && happened && i >= o.Index {
				f.add("declined", "step %d of %+v happened at %v", i, o, at)
			}
		}
		if o.Outcome == client.OrderCancelled && !slices.ContainsFunc(r.requests, func(q orderRequest) bool { return q.cancels == id }) {
			f.add("cancelled", "nobody cancelled %+v", o)
		}
	}
	// A cancellation leaves only the present step.
	for _, q := range r.requests {
		for i := 1; !q.refused && i < len(ended[q.cancels].Steps); i++ {
			if _, next := done[orderStep{q.cancels, i}]; next && done[orderStep{q.cancels, i - 1}] > q.back {
				f.add("cancelled", "steps %d and %d happened after %+v", i-1, i, q)
			}
		}
	}
}

// elected says whether a region made a transfer's store its leader unasked.
func (r orderRecord) elected(id uint64, step client.Step) bool {
	return step.Kind == client.TransferLeader && slices.ContainsFunc(r.effects, func(e effect) bool {
		return e.order == 0 && e.before.ID == id && e.after.Leader == step.Store && e.after.Term > e.before.Term
	})
}
