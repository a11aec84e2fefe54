package storehost

import (
	"math/rand/v2"
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/server/internal/sim/storehost/table"
)

func (e *executor) transact(t *task, row *table.Row) {
	first := randomWrite(e.rng, t, t.key)
	if t.key == nil {
		first.Key = e.randomKeyIn(first.keyRoom[:], t, row)
	}
	first.hold, first.credit = t.HoldMillis.Millis(e.rng), uint32(t.index+1)
	count := min(t.Batch.Int(e.rng), maxGroupKeys)
	if count <= 1 {
		// A host with too many open writes leaves the task undone, which voids the run.
		_ = e.stamper.beginSingle(first, row)
		return
	}
	if e.coordinator.isFull() {
		return
	}
	first.txn = e.txnIDs.next()
	plan := txnPlan{task: t, first: first, keys: t.keptKeys[:min(len(t.keptKeys), count-1)]}
	plan.picks = make([]keyspace.Pick, count-1-len(plan.keys))
	now := e.clock.elapsed()
	for i := range plan.picks {
		plan.picks[i] = t.extraKeys.Next(e.rng, now)
	}
	t.keptKeys = nil
	t.inFlight++
	if count <= itemsPerStep {
		e.submit(t, plan.fill(e.rng))
		return
	}
	// Making thousands of keys and values under the lock would make heartbeats late.
	rng := rand.New(rand.NewPCG(e.rng.Uint64(), 0))
	e.run.background(func() {
		txn := plan.fill(rng)
		e.run.locked(func() { e.submit(t, txn) })
	})
}

func (e *executor) submit(t *task, txn *transaction) {
	txn.onEnd = func() {
		t.inFlight--
		if txn.failed {
			t.keptKeys = txn.opened
			t.blocked = t.blocked || slices.ContainsFunc(txn.leaders, e.stores.isStopped)
			e.retry(t)
		}
	}
	e.coordinator.submit(txn)
}

// txnPlan is a transaction's first write, and where the others go.
type txnPlan struct {
	*task
	first *write
	keys  [][]byte
	picks []keyspace.Pick
}

// fill makes the other writes. It needs no lock.
func (p *txnPlan) fill(rng *rand.Rand) *transaction {
	txn := &transaction{writes: []*simpb.SimOpenWrite{writeToProto(p.first)}, bytes: p.first.bytes()}
	for _, pick := range p.picks {
		p.keys = append(p.keys, p.extraKeys.AppendKey(nil, pick))
	}
	seen := map[string]bool{string(p.first.Key): true}
	for _, key := range p.keys {
		if seen[string(key)] {
			continue
		}
		w := randomWrite(rng, p.task, key)
		w.hold, w.txn = p.first.hold, p.first.txn
		if txn.bytes+w.bytes() > maxGroupBytes {
			break
		}
		seen[string(key)] = true
		txn.writes, txn.bytes = append(txn.writes, writeToProto(w)), txn.bytes+w.bytes()
	}
	return txn
}

func randomWrite(rng *rand.Rand, t *task, key []byte) *write {
	if chance(rng, t.DeleteFraction) {
		return &write{Change: region.Change{Key: key, Deleted: true}}
	}
	return &write{Change: region.Change{Key: key}, filler: filler{rng.Uint64(), min(t.ValueBytes.Int(rng), region.MaxValueBytes)}}
}
