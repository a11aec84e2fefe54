package storehost

import (
	"bytes"
	"encoding/binary"
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/server/internal/sim/storehost/table"
)

func (e *executor) transact(t *task, row *table.Row) {
	key := t.key
	if key == nil {
		key = e.randomKeyIn(t, row)
	}
	first := &write{Change: e.randomChange(t, key), hold: t.HoldMillis.Millis(e.rng), credit: uint32(t.index + 1)}
	count := min(t.Batch.Int(e.rng), maxGroupKeys)
	if count <= 1 {
		// A host with too many open writes leaves the task undone, which voids the run.
		_ = e.stamper.beginSingle(first, row)
		return
	}
	txn := e.newTransaction(t, first, count)
	t.inFlight++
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

// newTransaction adds random writes to the first, up to count in all.
func (e *executor) newTransaction(t *task, first *write, count int) *transaction {
	first.txn = e.txnIDs.next()
	txn := &transaction{writes: []*simpb.SimOpenWrite{writeToProto(first)}, bytes: first.bytes()}
	keys := t.keptKeys
	t.keptKeys = nil
	for len(keys) < count-1 {
		keys = append(keys, t.extraKeys.AppendKey(nil, t.extraKeys.Next(e.rng, e.clock.elapsed())))
	}
	seen := map[string]bool{string(first.Key): true}
	for _, key := range keys[:count-1] {
		if seen[string(key)] {
			continue
		}
		w := &write{Change: e.randomChange(t, key), hold: first.hold, txn: first.txn}
		if txn.bytes+w.bytes() > maxGroupBytes {
			break
		}
		seen[string(key)] = true
		txn.writes, txn.bytes = append(txn.writes, writeToProto(w)), txn.bytes+w.bytes()
	}
	return txn
}

// randomChange makes a value of one random word, repeated, which keeps the host's compactions small.
func (e *executor) randomChange(t *task, key []byte) region.Change {
	if chance(e.rng, t.DeleteFraction) {
		return region.Change{Key: key, Deleted: true}
	}
	var word [8]byte
	binary.BigEndian.PutUint64(word[:], e.rng.Uint64())
	length := min(t.ValueBytes.Int(e.rng), region.MaxValueBytes)
	return region.Change{Key: key, Value: bytes.Repeat(word[:], length/len(word)+1)[:length]}
}
