package storetest

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/storefeed"
)

// TestReplicatedNode is TestNode for a node whose regions elect their leaders, and that registers a replicated folder. "elections"
// has writes and feeds through every kind of order, a leader that is cut off, and failed disks. "recovery" has a leader with no
// majority, an old folder, an empty one, a restore, a survey and a fence.
//
// The others each make one race or fault, in which a Raft library used as it comes may lose writes or stop. Their comments say which.
func TestReplicatedNode(t *testing.T, config Config) {
	t.Run("elections", func(t *testing.T) {
		s := newReplicatedSuite(t, config).addPeers(4)
		traffic := s.startTraffic()
		s.reshapeCopies()
		s.cutOffLeader(traffic)
		s.crashLeader(false)
		s.crashLeader(true)
		traffic.awaitMore(5 * keyCount)
		traffic.check()
		s.awaitDrop(3)
	})
	t.Run("recovery", func(t *testing.T) {
		s := newReplicatedSuite(t, config).addPeers(3)
		backup := s.backUp()
		s.split(lastKey)
		s.commitAnywhere(firstKey)
		s.cutOffAll()
		s.forgetfulFolders()
		s.restoreCopies(backup)
		s.moveCopies(lastKey, 1, 2, 3)
		s.awaitLagging(3)
		s.fenceNow(1)
	})
	for _, check := range []struct {
		name string
		run  func(*suite)
	}{
		{"files", func(s *suite) { s.addStores(1).missingFiles() }},
		{"founder", func(s *suite) { s.longLogs = []uint64{1, 2, 3}; s.addStores(3).returningFounder() }},
		{"conflict", func(s *suite) { s.longLogs = []uint64{1, 4}; s.addPeers(4).conflictingEntries() }},
		{"history", func(s *suite) { s.longHistories = []uint64{3}; s.addPeers(3).discardedHistory() }},
		{"proposal", func(s *suite) { s.addPeers(3).lateProposal() }},
		{"answers", func(s *suite) { s.addPeers(3).oldAnswers() }},
		{"learner", func(s *suite) { s.addStores(3).learnersAnswer() }},
		{"move", func(s *suite) { s.addPeers(4).missedMove() }},
		{"disk", func(s *suite) { s.addPeers(3).hungDisk() }},
		{"silence", func(s *suite) { s.addPeers(3).silentFollower() }},
		{"link", func(s *suite) { s.longLogs = []uint64{1, 2, 3}; s.addPeers(3).narrowLink() }},
	} {
		t.Run(check.name, func(t *testing.T) { check.run(newReplicatedSuite(t, config)) })
	}
}

func newReplicatedSuite(t *testing.T, config Config) *suite {
	s := newSuite(t, config)
	s.replicated = true
	return s
}

// addPeers starts some stores, and gives every region to the first three.
func (s *suite) addPeers(stores int) *suite {
	s.addStores(stores)
	// A node with fixed regions may start with several.
	for next := ""; ; {
		await(s.T, "the first regions are in the map", func() bool { return s.at(next).ID != 0 })
		s.moveCopies(next, 1, 2, 3)
		if next = string(s.at(next).Range.End); next == "" {
			break
		}
	}
	return s
}

// insist gives the first step of the order that next returns until that has none. An election may end any order early.
func (s *suite) insist(what string, next func() client.Order) {
	s.Helper()
	await(s.T, what, func() bool {
		order := next()
		if len(order.Steps) == 0 {
			return true
		}
		order.Steps = order.Steps[:1]
		if id, err := s.client.AddOrder(s.Context(), order); err == nil && s.await(id).Outcome == client.OrderDone {
			s.obeyed = append(s.obeyed, order)
		}
		return false
	})
}

// moveOrder gives the region of a key some peers, of which the first leads.
func (s *suite) moveOrder(key string, peers ...uint64) client.Order {
	stores, err := s.client.Stores(s.Context())
	must(s.T, err)
	r, steps := s.at(key), client.MoveSteps
	if stores[0].SwapsPeers {
		steps = client.SwapSteps
	}
	return client.Order{Region: r, Steps: steps(&r, peers, peers[0])}
}

func (s *suite) moveCopies(key string, peers ...uint64) {
	s.Helper()
	s.insist("a region has moved", func() client.Order { return s.moveOrder(key, peers...) })
}

func (s *suite) split(keys ...string) {
	s.Helper()
	if s.FixedRegions {
		return
	}
	s.insist("a region has split", func() (order client.Order) {
		step := client.Step{Kind: client.Split}
		for _, key := range keys {
			step.Keys = append(step.Keys, []byte(key))
		}
		if order.Region = s.at(keys[0]); string(order.Region.Range.Start) != keys[0] {
			order.Steps = []client.Step{step}
		}
		return order
	})
}

func (s *suite) merge(key, other string, peers ...uint64) {
	s.Helper()
	s.insist("two regions have merged", func() client.Order {
		switch first, second := s.moveOrder(key, peers...), s.moveOrder(other, peers...); {
		case len(first.Steps) > 0:
			return first
		case len(second.Steps) > 0 || first.Region.ID == second.Region.ID:
			return second
		default:
			return client.Order{Region: first.Region, Other: second.Region, Steps: []client.Step{{Kind: client.Merge}}}
		}
	})
}

// reshapeCopies gives every kind of order, and then each again. A store gets back a region that it has left.
func (s *suite) reshapeCopies() {
	s.split("k05", "k10")
	s.moveCopies(lastKey, 4, 2, 3)
	if s.FixedRegions {
		s.moveCopies(lastKey, 1, 2, 3)
		s.moveCopies(firstKey, 2, 1, 3)
		s.repeatOrders()
		return
	}
	s.merge("k05", lastKey, 1, 2, 3)
	s.merge(lastKey, firstKey, 2, 1, 3)
	s.insist("a region has split in the middle", func() (order client.Order) {
		if order.Region = s.at(firstKey); len(order.Region.Range.End) == 0 {
			order.Steps = []client.Step{{Kind: client.Split}}
		}
		return order
	})
	s.repeatOrders()
}

// cutOff holds up all messages between a store and the others, but not the replicas or feed servers.
func (s *suite) cutOff(id uint64) (heal func()) { return s.cut(way{from: id}, way{to: id}) }

// way is that of all messages from one store, or of all to one.
type way struct{ from, to uint64 }

func (s *suite) cut(ways ...way) (heal func()) {
	cut, heal := context.WithCancel(s.Context())
	for _, w := range ways {
		s.cuts.Store(w, cut)
	}
	return heal
}

func (s *suite) hear(from, to uint64) {
	for _, w := range []way{{from: from}, {to: to}} {
		if cut, some := s.cuts.Load(w); some {
			<-cut.(context.Context).Done()
		}
	}
}

// awaitHeir waits until a store leads none of the writers' keys.
func (s *suite) awaitHeir(deposed uint64) {
	s.Helper()
	await(s.T, "the other stores have elected leaders", func() bool { return s.at(firstKey).Leader != deposed && s.at(lastKey).Leader != deposed })
}

// cutOffLeader leaves a deposed leader running, and in touch with the feed server, while its heir takes writes.
// At first it is still heard, so the heir commits writes of whose outcome it learns nothing.
func (s *suite) cutOffLeader(traffic *traffic) {
	s.moveCopies(lastKey, 2, 1, 3)
	traffic.awaitMore(keyCount)
	defer s.cut(way{to: 2})()
	time.Sleep(moment / 2)
	defer s.cut(way{from: 2})()
	s.awaitHeir(2)
	traffic.awaitMore(keyCount)
	s.awaitFeed()
}

// crashLeader fails a leader's disk in the middle of a move.
func (s *suite) crashLeader(written bool) {
	s.moveCopies(lastKey, 1, 2, 3)
	_, _ = s.client.AddOrder(s.Context(), s.moveOrder(lastKey, 1, 2, 4))
	time.Sleep(rand.N(4 * storefeed.TickInterval))
	p := s.stores[0].process.Load()
	p.failing.Store(&written)
	s.awaitHeir(1)
	p.Stop()
	s.start(s.stores[0])
	s.moveCopies(lastKey, 1, 2, 4)
}

// awaitDrop is for a store that has left the region of lastKey.
func (s *suite) awaitDrop(id uint64) {
	if n, inspected := s.node(id).(Inspected); inspected {
		await(s.T, "a store has deleted the data of a region that it has left", func() bool { return !n.Keeps([]byte(lastKey)) })
	}
}

// awaitLagging cuts a follower off for a while. A planner that took it for healthy could remove the peer that a majority needs.
func (s *suite) awaitLagging(id uint64) {
	heal := s.cutOff(id)
	await(s.T, "a peer that is cut off is reported as lagging", func() bool { return slices.Contains(new(s.at(lastKey)).Lagging(), id) })
	heal()
	await(s.T, "the peer has caught up again", func() bool { return new(s.at(lastKey)).CaughtUp(id) })
	s.moveCopies(lastKey, 1, 2, 3)
}

// cutOffAll shows whether a leader confirms that it leads. None can here, and none can know that it has not been deposed.
func (s *suite) cutOffAll() {
	s.awaitFeed()
	for _, store := range s.stores {
		defer s.cutOff(store.ID)()
	}
	cut := s.now()
	ctx, cancel := context.WithTimeout(s.Context(), 2*moment)
	defer cancel()
	if _, served := s.read(ctx, s.at(firstKey).Leader, firstKey); served {
		s.Fatal("a leader that was cut off from its peers answered a read (obligation 3)")
	}
	<-ctx.Done()
	ctx, cancel = context.WithTimeout(s.Context(), 2*moment)
	defer cancel()
	feed, err := s.client.Subscribe(ctx, client.SubscribeOptions{After: cut})
	for err == nil {
		var batch client.Batch
		if batch, err = feed.Next(); batch.Resolved > cut {
			s.Fatal("a leader that was cut off from its peers went on resolving its keys (obligation 3)")
		}
	}
}

func (s *suite) commitAnywhere(key string) {
	s.Helper()
	await(s.T, "a leader commits a write", func() bool {
		return slices.ContainsFunc(s.stores, func(store *store) bool { return s.put(store.ID, key, committed) == nil })
	})
}

// forgetfulFolders copies a folder within one run of its store, which then acknowledges a write that no majority has without it.
func (s *suite) forgetfulFolders() {
	s.stores[2].process.Load().Stop()
	store := s.stores[1]
	old, empty := store.Setting, store.Setting
	empty.Dir = s.TempDir()
	await(s.T, "a running store's folder has been copied", func() bool {
		old.Dir = s.TempDir()
		return copyIfSteady(old.Dir, store.Dir)
	})
	s.commitAnywhere(lastKey)
	store.process.Load().Stop()
	for _, setting := range []Setting{old, empty} {
		setting.Disk = func(bool) error { return nil }
		if err := s.Refusal(s.T, setting); !errors.Is(err, client.ErrOldFolder) {
			s.Fatalf("a node on an old or empty folder must fail with ErrOldFolder, not %v (obligation 9)", err)
		}
	}
	s.start(store)
	s.start(s.stores[2])
}

// copyIfSteady copies a folder, and says whether it had the same files afterwards.
func copyIfSteady(to, from string) bool {
	before, beforeErr := filepath.Glob(filepath.Join(from, "*"))
	copyErr := os.CopyFS(to, os.DirFS(from))
	after, err := filepath.Glob(filepath.Join(from, "*"))
	return errors.Join(beforeErr, copyErr, err) == nil && slices.Equal(before, after)
}

func (s *suite) restoreCopies(backup string) {
	s.restoreAndName(backup)
	heal := s.cutOff(3)
	for _, store := range s.stores {
		s.start(store)
	}
	must(s.T, s.command("survey", "--endpoints", s.endpoint).Run())
	s.mustNotServe(electionTime, "after a restore, a region elected a leader without a peer that had come back, which may alone have its last writes (see storekit's Store.Open)", 1, 2)
	heal()
	s.restartFeed()
	s.awaitFeed()
	if _, inspected := s.node(1).(Inspected); !inspected {
		return
	}
	for _, key := range []string{firstKey, lastKey} {
		await(s.T, "a value from before the restore is read", func() bool {
			return slices.ContainsFunc(s.stores, func(store *store) bool {
				value, served := s.read(s.Context(), store.ID, key)
				if served && value != committed {
					s.Fatalf("a restore changed a value: %q", value)
				}
				return served
			})
		})
	}
}
