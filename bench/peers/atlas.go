package main

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"quarry.example/quarry/region"
)

const (
	keyBytes       = 32
	keyGroups      = 1000
	peersPerRegion = 3
)

// atlas is the map that both services are given. Region i has ID i+1 and belongs to store i%stores.
// A store reports its regions in turn, so a region's state is a function of its store's turns.
type atlas struct {
	regions, stores int
	keys            []byte
	// storeIDs counts from 1 and wraps, so that any store's peers are a slice of it.
	storeIDs []uint64
}

func newAtlas(regions, stores int) *atlas {
	a := &atlas{regions: regions, stores: stores, keys: make([]byte, (regions+1)*keyBytes)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(a.keys) // It cannot fail.
	for i := range regions + 1 {
		key := binary.BigEndian.AppendUint64(append(a.key(i)[:0], "t_g"...), uint64(i*keyGroups/regions))
		binary.BigEndian.AppendUint32(key, uint32(i))
	}
	for i := range stores + peersPerRegion {
		a.storeIDs = append(a.storeIDs, uint64(i%stores+1))
	}
	return a
}

// key returns where region i starts and region i-1 ends.
func (a *atlas) key(i int) []byte { return a.keys[i*keyBytes : (i+1)*keyBytes : (i+1)*keyBytes] }

func (a *atlas) span(from, to int) region.Range {
	return region.Range{Start: a.key(from), End: a.key(to)}
}

// owned returns how many regions a store has.
func (a *atlas) owned(store int) int { return (a.regions - store + a.stores - 1) / a.stores }

// lead is how far into its regions a store starts. Without it all stores would sweep the keyspace
// together, and every tree would stay in the processor's cache.
func (a *atlas) lead(store int) int { return store * a.owned(store) / a.stores }

// turn sets r to a store's nth report.
func (a *atlas) turn(r *region.Report, store, n int) {
	owned := a.owned(store)
	a.fill(r, store+(n+a.lead(store))%owned*a.stores, uint64(n/owned+1))
}

// after returns region i as it stands once its store has taken this many turns.
func (a *atlas) after(i, turns int) region.Region {
	store := i % a.stores
	owned := a.owned(store)
	firstTurn := (i/a.stores - a.lead(store) + owned) % owned
	var r region.Report
	a.fill(&r, i, uint64((turns-firstTurn+owned-1)/owned))
	return r.Region
}

// fill sets r to region i's report in a round. Every round has a new size.
func (a *atlas) fill(r *region.Report, i int, round uint64) {
	const leastBytes, spreadBits, scramble, bytesPerKey = 1 << 25, 26, 0x9e3779b97f4a7c15, 200
	store := i % a.stores
	r.ID, r.Range, r.Counter = uint64(i+1), a.span(i, i+1), round
	r.Epoch, r.Term = region.Epoch{Version: 1, ConfVer: 1}, 1
	r.Leader, r.Peers = a.storeIDs[store], a.storeIDs[store:store+peersPerRegion]
	r.Bytes = leastBytes + (r.ID+round<<32)*scramble>>(64-spreadBits)
	r.Keys = r.Bytes / bytesPerKey
}

// mismatch says how an answer differs from the truth, if it does.
func mismatch(got, want *region.Region) error {
	if got.ID == want.ID && got.Range.Equal(want.Range) && got.Epoch == want.Epoch && got.Term == want.Term &&
		got.Leader == want.Leader && slices.Equal(got.Peers, want.Peers) && got.Bytes == want.Bytes && got.Keys == want.Keys {
		return nil
	}
	return fmt.Errorf("wrong answer: got %+v, want %+v", *got, *want)
}
