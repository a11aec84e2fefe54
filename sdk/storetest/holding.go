package storetest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storekit"
)

// values are those of some keys in the region of lastKey. An empty one means that the key has none.
type values map[string]string

func someValues(name string, count int, value string) values {
	some := values{}
	for i := range count {
		some[fmt.Sprint(lastKey, "/", name, i)] = value
	}
	return some
}

// needsReads skips a check that would see nothing.
func (s *suite) needsReads() {
	if _, inspected := s.node(1).(Inspected); !inspected {
		s.Skip("the node is no storetest.Inspected")
	}
}

// heed fails the test at once if the kit has stopped a store.
func (s *suite) heed(err error) error {
	if errors.Is(err, storekit.ErrRule) {
		s.Error(err)
	}
	return err
}

// try writes a key on the first of some stores that takes it.
func (s *suite) try(ctx context.Context, key, value string, stores []uint64) bool {
	return slices.ContainsFunc(stores, func(id uint64) bool {
		_, err := s.node(id).Write(ctx, region.Change{Key: []byte(key), Value: []byte(value)})
		return s.heed(err) == nil
	})
}

// commitOn writes values, many at a time, on whichever of some stores leads.
func (s *suite) commitOn(what string, some values, stores ...uint64) {
	s.Helper()
	const atOnce = 16
	var left []string
	for key := range some {
		left = append(left, key)
	}
	for keys := range slices.Chunk(left, atOnce) {
		ctx, cancel := context.WithTimeout(s.Context(), patience)
		done := make([]bool, len(keys))
		await(s.T, what, func() bool {
			var writing sync.WaitGroup
			for i, key := range keys {
				writing.Go(func() { done[i] = done[i] || s.try(ctx, key, some[key], stores) })
			}
			writing.Wait()
			return !slices.Contains(done, false)
		})
		cancel()
	}
}

// mustHold requires that the first of some peers has the values, as the region's leader.
func (s *suite) mustHold(complaint string, some values, peers ...uint64) {
	s.Helper()
	for key, want := range some {
		await(s.T, "a read is answered", func() bool {
			value, served := s.read(s.Context(), peers[0], key)
			if served && value != want {
				s.Fatalf("%s: %s has the value %.20q on store %d, and not %.20q", complaint, key, value, peers[0], want)
			}
			if !served && s.replicated {
				s.moveCopies(lastKey, peers...)
			}
			return served
		})
	}
}

func (s *suite) keeps(id uint64, some values) bool {
	for key := range some {
		if s.node(id).(Inspected).Keeps([]byte(key)) {
			return true
		}
	}
	return false
}

func (s *suite) stop(id uint64) { s.stores[id-1].process.Load().Stop() }
