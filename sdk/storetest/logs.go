package storetest

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/storewire"
)

// An election comes within electionTime of silence, and a log that is due is cut within cutTime.
const electionTime, cutTime = 5 * moment, 3 * moment

// pace gives a store time to apply each message, and calls look before it hears the next.
func (s *suite) pace(id uint64, look func()) (end func()) {
	s.stores[id-1].pacing.Store(new(func() {
		time.Sleep(moment / 50)
		look()
	}))
	return func() { s.stores[id-1].pacing.Store(nil) }
}

// returningFounder gives a region back to the store that was once its only voter, which then hears nothing after the start of the log.
func (s *suite) returningFounder() {
	s.needsReads()
	first, rest := someValues("first", 1, committed), someValues("rest", 1000, committed)
	s.commitOn("the founder commits a write", first, 1)
	s.commitOn("the founder commits writes", rest, 1)
	s.moveCopies(lastKey, 2, 3)
	await(s.T, "a store has deleted the data of a region that it has left", func() bool { return !s.keeps(1, first) })

	var begun atomic.Bool
	silence, heal := context.WithCancel(s.Context())
	defer heal()
	endPacing := s.pace(1, func() {
		if s.keeps(1, first) {
			begun.Store(true)
			<-silence.Done()
		}
	})
	await(s.T, "the founder has the start of the log", func() bool {
		if r := s.at(lastKey); !r.Names(1) {
			_, _ = s.client.AddOrder(s.Context(), client.Order{Region: r, Steps: []client.Step{{Kind: client.AddPeer, Store: 1}}})
		}
		return begun.Load()
	})
	s.mustNotServe(electionTime, "a copy that had not caught up has elected itself (storekit's rule 4)", 1)
	endPacing()
	heal()
	s.mustHold("a copy that had not caught up has changed the log (storekit's rule 4)", rest, 1, 2, 3)
}

// mustNotServe requires that some stores answer no read for a while, and keep running.
func (s *suite) mustNotServe(length time.Duration, complaint string, stores ...uint64) {
	s.Helper()
	if s.servesWithin(length, stores...) {
		s.Fatal(complaint)
	}
}

func (s *suite) servesWithin(length time.Duration, stores ...uint64) bool {
	ctx, cancel := context.WithTimeout(s.Context(), length)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(moment / 50) {
		if slices.ContainsFunc(stores, func(id uint64) bool { _, served := s.read(ctx, id, lastKey); return served }) || s.Failed() {
			return true
		}
	}
	return false
}

// conflictingEntries has a deposed leader, whose log is long, get a snapshot in place of its last entries. It then fills a new peer.
func (s *suite) conflictingEntries() {
	s.needsReads()
	const complaint = "entries that conflict with a snapshot have survived it (storekit's rule 4)"
	never, saved := someValues("never", 200, ""), someValues("saved", 100, committed)
	s.mustHold("a key has a value that nobody wrote", values{lastKey: ""}, 1, 2, 3)
	heal := s.cutOff(1)
	ctx, cancel := context.WithTimeout(s.Context(), moment)
	defer cancel()
	var writing sync.WaitGroup
	for key := range never {
		writing.Go(func() {
			if s.try(ctx, key, uncommitted, []uint64{1}) {
				s.Error("a leader that was cut off from its peers committed a write")
			}
		})
	}
	writing.Wait()
	s.stop(1)
	s.commitOn("the other stores commit writes", saved, 2, 3)
	time.Sleep(cutTime)
	heal()
	s.start(s.stores[0])
	s.mustHold(complaint, saved, 1, 2, 3)

	// A snapshot may follow those entries, and hide that they were applied.
	var applied atomic.Bool
	endPacing := s.pace(4, func() {
		if s.keeps(4, never) {
			applied.Store(true)
		}
	})
	s.moveCopies(lastKey, 1, 2, 4)
	if endPacing(); applied.Load() {
		s.Fatal(complaint + ": a new peer has applied writes that never committed")
	}
	s.mustHold(complaint, saved, 4, 1, 2)
	s.mustHold(complaint, never, 4, 1, 2)
}

// discardedHistory has store 3, which does not look for history to discard, get a snapshot from peers that do.
func (s *suite) discardedHistory() {
	s.needsReads()
	const replaced = "replaced"
	s.mustHold("a key has a value that nobody wrote", values{lastKey: ""}, 1, 2, 3)
	heal := s.cutOff(3)
	// A message that waits at the cut has only these.
	s.commitOn("a majority commits writes", someValues("before", 100, committed), 1, 2)
	before := s.now()
	for _, value := range []string{replaced, committed} {
		s.commitOn("a majority commits a write", values{lastKey: value}, 1, 2)
	}
	written := s.now()
	must(s.T, s.client.SetRetention(s.Context(), time.Second))
	await(s.T, "the retention point has passed the writes", func() bool {
		point, _, err := s.client.Retention(s.Context())
		return err == nil && point > written
	})
	time.Sleep(moment)
	s.commitOn("a majority commits writes", someValues("after", 100, committed), 1, 2)
	time.Sleep(cutTime)
	heal()
	await(s.T, "the new leader answers a feed server", func() bool {
		s.moveCopies(lastKey, 3, 1, 2)
		history, outcomes := s.attach(3, before, 10*moment)
		complete := len(outcomes) > 0 && outcomes[0] == storewire.Complete
		if complete && !slices.Contains(history, replaced) {
			s.Fatal("a peer that got a snapshot gives history that lacks a change, and no error (obligation 6, and storekit's rule 4)")
		}
		return complete || slices.Contains(outcomes, storewire.Expired)
	})
}

// lateProposal holds a write between its timestamp and the log, while its leader loses the region and wins it back.
func (s *suite) lateProposal() {
	s.needsReads()
	held, release := context.WithCancel(s.Context())
	defer release()
	arrived, late := make(chan struct{}), someValues("late", 1, "")
	s.stores[0].proposing.Store(new(func() {
		s.stores[0].proposing.Store(nil)
		close(arrived)
		<-held.Done()
	}))
	await(s.T, "a write is about to be proposed", func() bool {
		s.moveCopies(lastKey, 1, 2, 3)
		made := make(chan bool, 1)
		go func() { made <- s.try(held, lastKey+"/late0", uncommitted, []uint64{1}) }()
		select {
		case <-arrived:
			return true
		case unheld := <-made:
			if unheld {
				s.Skip("the node does not call Setting.Proposing")
			}
			return false
		}
	})
	s.moveCopies(lastKey, 2, 1, 3)
	s.mustHold("a write that was not proposed has been made", late, 1, 2, 3)
	s.awaitFeed()
	release()
	time.Sleep(moment)
	s.commitOn("a leader commits a write", values{lastKey: committed}, 1, 2, 3)
	s.mustHold("a write was made in a later term than its own, when feeds had passed its timestamp (storekit's rule 3)", late, 1, 2, 3)
}

// oldAnswers lets a leader hear, during a read, only what had arrived before that began.
func (s *suite) oldAnswers() {
	s.needsReads()
	// A leader that has stepped down meanwhile shows nothing.
	for range 3 {
		s.mustHold("a key has a value that nobody wrote", values{lastKey: ""}, 1, 2, 3)
		passOld := s.cut(way{to: 1})
		time.Sleep(moment / 4)
		heal := s.cut(way{to: 1})
		time.AfterFunc(moment/10, passOld)
		s.mustNotServe(moment, "a leader answered a read, and had heard nothing that was sent since that began (obligation 3)", 1)
		heal()
	}
}
