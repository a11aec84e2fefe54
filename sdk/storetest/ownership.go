package storetest

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

const (
	// moment is how long the suite looks out for something that must not happen.
	moment = 10 * storefeed.TickInterval

	committed, uncommitted = "committed", "uncommitted"
)

// ownership has store 1 start with two regions, those of firstKey and lastKey. The backup knows no other store.
func (s *suite) ownership() {
	s.addStores(1)
	if _, inspected := s.node(1).(Inspected); !inspected {
		s.Log("the node is no storetest.Inspected, so its reads and its disk are not checked")
	}
	backup := s.backUp()
	s.addStores(2)
	s.order("", region.Region{}, client.Step{Kind: client.Split, Keys: [][]byte{[]byte(lastKey)}})
	s.commit(1, firstKey)
	await(s.T, "a feed server has attached keys while a write to them was open", s.openWrite)
	if s.keepsClaims() {
		s.wrongReport()
		s.oldFolder()
	}
	s.outageDuringAMove()
	s.restoreDuringAMove(backup)
	s.fence(3)
}

func (s *suite) keepsClaims() bool {
	stores, err := s.client.Stores(s.Context())
	must(s.T, err)
	return stores[0].KeepsClaims
}

func (s *suite) node(id uint64) Node { return s.stores[id-1].process.Load().Node }

func (s *suite) put(id uint64, key, value string) error {
	_, err := s.node(id).Write(s.Context(), region.Change{Key: []byte(key), Value: []byte(value)})
	return err
}

func (s *suite) commit(id uint64, key string) {
	s.Helper()
	await(s.T, "the key's leader commits a write", func() bool { return s.put(id, key, committed) == nil })
}

func (s *suite) awaitRefusal(what string) {
	s.Helper()
	await(s.T, what, func() bool { return errors.Is(s.put(1, lastKey, committed), s.NotLeader) })
}

// mustRefuse requires that a store serves no read or write of a key for a moment.
func (s *suite) mustRefuse(id uint64, key, why string) {
	s.Helper()
	for began := time.Now(); time.Since(began) < moment; time.Sleep(10 * time.Millisecond) {
		if _, read := s.read(s.Context(), id, key); read || s.put(id, key, uncommitted) == nil {
			s.Fatalf("a node served a key %s (obligation 8)", why)
		}
	}
}

func (s *suite) read(ctx context.Context, id uint64, key string) (value string, served bool) {
	if n, inspected := s.node(id).(Inspected); inspected {
		value, err := n.Read(ctx, []byte(key))
		return string(value), s.heed(err) == nil
	}
	return "", false
}

// mustRead requires that a store comes to serve a key's committed value.
func (s *suite) mustRead(id uint64, key, complaint string) {
	s.Helper()
	if _, inspected := s.node(id).(Inspected); !inspected {
		return
	}
	ctx, cancel := context.WithTimeout(s.Context(), patience)
	defer cancel()
	await(s.T, "a read is answered", func() bool {
		value, served := s.read(ctx, id, key)
		if served && value != committed {
			s.Fatalf("%s: %q", complaint, value)
		}
		return served
	})
}

func (s *suite) mustKeep(why string) {
	s.Helper()
	if n, inspected := s.node(1).(Inspected); inspected && !n.Keeps([]byte(lastKey)) {
		s.Fatalf("a node deleted its copy of a region %s (obligation 8)", why)
	}
}

// listen returns the values that a feed of lastKey gives, and how far it resolves. It ends a moment after the first
// change, or else after a limit.
func (s *suite) listen(after region.Timestamp, limit time.Duration) (values []string, resolved region.Timestamp) {
	ctx, cancel := context.WithCancel(s.Context())
	defer cancel()
	end := time.AfterFunc(limit, cancel)
	feed, err := s.client.Subscribe(ctx, client.SubscribeOptions{Range: region.Range{Start: []byte(lastKey)}, After: after})
	if err != nil {
		return nil, 0
	}
	defer feed.Close()
	for batch, err := feed.Next(); err == nil; batch, err = feed.Next() {
		for _, change := range batch.Changes {
			values = append(values, string(change.Value))
			end.Reset(moment)
		}
		resolved = max(resolved, batch.Resolved)
	}
	return values, resolved
}

// attach returns the values of lastKey that a store sends to a feed server which attaches it, and how each part ended, or none if that takes too long.
func (s *suite) attach(id uint64, after region.Timestamp, limit time.Duration) (values []string, outcomes []storewire.Outcome) {
	conn, err := dial.Framed(s.Context(), s.stores[id-1].Address, nil, security.Store, storewire.Protocol)
	must(s.T, err)
	defer conn.Close()
	must(s.T, conn.SetDeadline(time.Now().Add(limit)))
	scan := storewire.Scan{
		Ranges:   []storewire.Asked{{Keys: region.Range{Start: []byte(lastKey)}, Purpose: storewire.Attach, After: after}},
		MaxBytes: storewire.MaxChangeBytes,
	}
	hello := storewire.AppendHello(nil, s.client.ClusterID(), id)
	_, err = conn.Write(wire.AppendFrame(hello, 0, storewire.OpScan, storewire.AppendScan(nil, &scan)))
	var frame wire.Frame
	for frames := wire.NewFrameReader(conn); err == nil && frame.Op != storewire.OpAnswer; {
		frame, err = frames.One()
	}
	if err != nil {
		return nil, nil
	}
	var answer storewire.Answer
	must(s.T, answer.Decode(frame.Body, &scan))
	for _, part := range answer.Parts {
		outcomes = append(outcomes, part.Outcome)
		changes, err := feedwire.ReadChanges(nil, part.Changes)
		must(s.T, err)
		for _, change := range changes {
			values = append(values, string(change.Value))
		}
	}
	return values, outcomes
}

// openWrite has an engine show a change whose sync has not ended. It says whether the feed was seen to work meanwhile,
// which a stalled disk can prevent.
func (s *suite) openWrite() bool {
	before := s.now()
	s.commit(1, lastKey)
	resume, written := s.stores[0].process.Load().stall(s.T, true), make(chan error, 1)
	go func() { written <- s.put(1, lastKey, uncommitted) }()
	time.Sleep(moment)
	// Should a read wait for the sync, it ends with the wrong value.
	waited := time.AfterFunc(patience/2, resume)
	s.mustRead(1, lastKey, "a read waited for a write that was open, or gave its value (obligation 10)")
	waited.Stop()
	s.restartFeed()
	values, _ := s.listen(before, 10*moment)
	// A subscriber gets what the server was sent with the keys only if it was there first.
	attached, _ := s.attach(1, before, 10*moment)
	if slices.Contains(values, uncommitted) || slices.Contains(attached, uncommitted) {
		s.Fatal("a feed was sent the change of a write that was still open (obligation 10)")
	}
	resume()
	must(s.T, <-written)
	s.commit(1, lastKey)
	return len(values) > 0 && len(attached) > 0
}

// wrongReport routes a region to another store, which must change nothing that either owns, and then has the map forget that.
func (s *suite) wrongReport() {
	wrong := s.at(lastKey)
	id, err := s.client.AllocateIDs(s.Context(), 1)
	must(s.T, err)
	wrong.ID, wrong.Epoch.Version, wrong.Leader, wrong.Peers = id, wrong.Epoch.Version+1, 2, []uint64{2}
	reporter := s.client.NewReporter(client.ReporterConfig{})
	defer reporter.Close()
	must(s.T, reporter.Announce([]region.Report{{Region: wrong}}, 0))
	await(s.T, "the map has saved a wrong report", func() bool { return s.at(lastKey).ID == id })
	s.mustRefuse(2, lastKey, "because the map gives it that")
	s.commit(1, lastKey)
	_, _, err = s.client.ResetRange(s.Context(), wrong.Range)
	must(s.T, err)
	await(s.T, "the map has the true owner again", func() bool { return s.at(lastKey).Leader == 1 })
	s.mustRead(1, lastKey, "a region came back after a reset with another value")
}

// oldFolder starts store 1 on a copy of its folder that lacks a confirmed write.
func (s *suite) oldFolder() {
	store := s.stores[0]
	store.process.Load().Stop()
	old := store.Setting
	old.Dir, old.Disk = s.TempDir(), func(bool) error { return nil }
	must(s.T, os.CopyFS(old.Dir, os.DirFS(store.Dir)))
	s.start(store)
	s.commit(1, lastKey)
	store.process.Load().Stop()
	if s.Refusal == nil {
		s.Fatal("a node that keeps claims needs Config.Refusal")
	}
	if err := s.Refusal(s.T, old); !errors.Is(err, client.ErrOldFolder) {
		s.Fatalf("a node on an old copy of its folder must fail with ErrOldFolder, not %v (obligation 9)", err)
	}
	s.start(store)
	s.awaitStores()
}

// outageDuringAMove stops the replica just before store 3 saves the region of lastKey.
func (s *suite) outageDuringAMove() {
	s.order(firstKey, region.Region{}, client.Step{Kind: client.AddPeer, Store: 2})
	s.order(lastKey, region.Region{}, client.Step{Kind: client.AddPeer, Store: 3})
	resume := s.stores[2].process.Load().stall(s.T, false)
	s.add(client.Order{Region: s.at(lastKey), Steps: []client.Step{{Kind: client.TransferLeader, Store: 3}}})
	s.awaitRefusal("a node releases a region")
	time.Sleep(moment)
	s.stopReplica()
	resume()
	ctx, cancel := context.WithTimeout(s.Context(), 2*moment)
	defer cancel()
	if _, served := s.read(ctx, 1, firstKey); served {
		s.Fatal("a node answered a read though it could not tell whether it had been fenced (obligation 7)")
	}
	<-ctx.Done()
	s.mustKeep("before its taker could give a receipt")
}

func (s *suite) restoreAndName(backup string) {
	for _, store := range s.stores {
		store.process.Load().Stop()
	}
	s.client.Close()
	s.restore(backup)
	s.client = connect(s.T, s.endpoint)
	must(s.T, s.client.NameStores(s.Context(), []uint64{1, 2, 3}, false))
}

// restoreDuringAMove starts store 1 first, on a backup that has not heard of the peers of its regions.
func (s *suite) restoreDuringAMove(backup string) {
	s.restoreAndName(backup)
	s.start(s.stores[0])
	s.mustRefuse(1, firstKey, "before the stores had all been heard after a restore")
	s.mustKeep("after a restore")
	s.start(s.stores[1])
	s.start(s.stores[2])
	if s.keepsClaims() {
		must(s.T, s.command("survey", "--endpoints", s.endpoint).Run())
	}
	s.mustRead(1, firstKey, "a restore changed a value")
	s.mustRead(3, lastKey, "a restore during a move changed a value")
	s.mustRefuse(1, lastKey, "that it had handed over")
}

// fence takes over the store that leads lastKey, whose node must then commit nothing.
func (s *suite) fence(id uint64) {
	s.commit(id, lastKey)
	s.fenceNow(id)
}

func (s *suite) fenceNow(id uint64) {
	victim, successor := s.stores[id-1], connect(s.T, s.endpoint)
	if next := (client.Store{ID: id, Address: victim.Address}); s.replicated || s.keepsClaims() {
		_, err := successor.RegisterFolder(s.Context(), next, client.Folder{ClusterID: s.client.ClusterID(), Mark: region.Mark{Registration: 1 << 62}, Replicated: s.replicated})
		must(s.T, err)
	} else {
		must(s.T, successor.TakeOverStore(s.Context(), next))
	}
	if _, read := s.read(s.Context(), victim.ID, lastKey); read || s.put(victim.ID, lastKey, uncommitted) == nil {
		s.Fatal("a node served a key after another process had taken over its store (obligation 7)")
	}
}
