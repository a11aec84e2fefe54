package main

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storekit"
)

var errNotLeader, errUnknown = storekit.ErrNotLeader, storekit.ErrUnknown

// quarry is the store as the kit sees it.
type quarry struct {
	*store
	*data
}

func (s *store) newKit() (err error) {
	s.kit, err = storekit.New(s.life, storekit.Config{
		ID: s.id, Endpoints: strings.Split(s.endpoints, ","), TLS: s.tls, Listen: s.listen, Labels: s.labels, First: s.first,
		SwapsPeers: true, Capacity: s.room, DiscardEvery: s.discardEvery, ConfirmAll: s.confirmAll, Turn: s.do,
	}, quarry{s, s.data})
	if err == nil {
		s.folder = s.kit.Folder()
		context.AfterFunc(s.kit.Context(), func() { s.stop(context.Cause(s.kit.Context())) })
	}
	return err
}

func (q quarry) Record(name string) ([]byte, error) { return q.get([]byte{recordPrefixes[name]}), nil }

var recordPrefixes = map[string]byte{storekit.FolderRecord: folderPrefix, storekit.RollRecord: rollPrefix}

// SaveRecord commits the folder's record together with the turn's batch.
func (q quarry) SaveRecord(name string, value []byte) error {
	if name == storekit.RollRecord {
		return q.saveRoll(value)
	}
	check(q.batch.Set([]byte{folderPrefix}, value, nil))
	return q.commit(pebble.Sync)
}

func (q quarry) Open(restored bool) error { return q.startLoop(restored) }

func (q quarry) Discard(point region.Timestamp) error {
	q.readEach(q.find(func(*group) bool { return true }), func(held state) { check(q.discard(held.Range, point)) })
	return nil
}

// What the store holds.

func (st *state) region() region.Region {
	return region.Region{ID: st.ID, Range: st.Range, Epoch: st.Epoch, Peers: st.voters(), Roles: &region.Roles{Learners: st.Conf.GetLearners()}}
}

func (q quarry) Copies() (copies []storekit.Copy) {
	for _, g := range q.copies {
		c := storekit.Copy{Region: g.region(), Swapping: g.swapping()}
		if g.hasLeader() {
			c.Leader = g.raft.BasicStatus().Lead
		}
		copies = append(copies, c)
	}
	return copies
}

func (q quarry) CopyOn(ctx context.Context, store uint64, key []byte) (storekit.Copy, error) {
	theirs, err := q.copyOn(ctx, store, key)
	return storekit.Copy{Region: theirs.region(), Swapping: theirs.swapping(), Own: theirs}, err
}

func (q quarry) Create(r region.Region) error {
	q.group(r.ID).reset(state{
		ID: r.ID, Range: r.Range, Epoch: r.Epoch, Applied: position{1, r.Term},
		Conf: &pb.ConfState{Voters: r.Peers}, JoinedIn: map[uint64]uint64{q.id: q.folder.Cluster},
	})
	return nil
}

func (q quarry) Drop(id uint64, theirs storekit.Copy) error {
	if g := q.group(id); theirs.ID != 0 {
		g.dropIfLeftOut(theirs.Own.(state))
	} else {
		clearKeys(q.batch, g.held())
		g.drop(mergedAway)
	}
	return nil
}

// admitKeys says why the kit lets in no snapshot now.
func (s *store) admitKeys(head *snapshot) error {
	return s.kit.Admit(storekit.Manifest{Cluster: head.Cluster, Plan: head.Plan, Horizons: head.Horizons}, head.State.region(), nil)
}

// What it leads. A call of the kit that fails stops the store.

func (g *group) describe() region.Region {
	r := g.region()
	r.Term, r.Roles.Lagging = g.term, g.lagging()
	return r
}

// leadOrResign ends each turn. The kit has a region only while a majority supports this leader.
func (g *group) leadOrResign() {
	if g.serving = g.isLeader() && g.Frozen == nil && g.Ceded == nil && g.confirmed() != 0; g.serving {
		_ = g.s.kit.Lead(g.describe())
	} else {
		g.resign()
	}
}

func (g *group) resign() {
	g.s.kit.Resign(g.ID)
	g.serving = false
}

func (g *group) tellSplit(pieces []state) {
	regions := slices.Repeat([]region.Region{g.describe()}, len(pieces))
	for i, piece := range pieces {
		regions[i].ID, regions[i].Range = piece.ID, piece.Range
	}
	_ = g.s.kit.Split(regions)
}

func (q quarry) Confirm(ctx context.Context, id, term uint64, now region.Timestamp) error {
	asked := &question{region: id, term: term, at: now, done: make(chan error, 1)}
	q.post(func() { q.askSupporters(asked) })
	select {
	case err := <-asked.done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-q.life.Done():
		return context.Cause(q.life)
	}
}

// confirmAll is also the store's clock. It returns once the turn has resigned every region that has lost its majority.
func (s *store) confirmAll(now region.Timestamp) (confirmed region.Timestamp) {
	answer := make(chan region.Timestamp, 1)
	s.post(func() {
		s.now, s.confirming = max(s.now, now), answer
		s.tick()
	})
	select {
	case confirmed = <-answer:
	case <-s.life.Done():
	}
	return confirmed
}

// Users' requests.

// write returns the commit timestamp. After any error but errNotLeader, the write may have been made.
func (s *store) write(ctx context.Context, change region.Change) (region.Timestamp, error) {
	return s.kit.Write(ctx, change)
}

// read returns a key's value as a change.
func (s *store) read(ctx context.Context, key []byte) (region.Change, error) {
	value, found, err := s.kit.Get(ctx, key)
	return region.Change{Key: key, Value: value, Deleted: !found}, err
}

// Propose checks the term in the loop, so no write needs that in its entry.
func (q quarry) Propose(w storekit.Write) {
	q.beforeProposing()
	q.post(func() {
		if g := q.groups[w.Region]; g != nil && g.serving && g.term == w.Term && g.propose(command{Write: &w.Changes[0], With: w.Changes[1:]}) == nil {
			g.writes[w.Changes[0].Timestamp] = w
		} else {
			q.kit.Failed(w, errNotLeader)
		}
	})
}

func (g *group) applyWrite(changes []region.Change) {
	s, term := g.s, g.Applied.Term
	w := storekit.Write{Region: g.ID, Term: term, Changes: changes}
	delete(g.writes, changes[0].Timestamp)
	if g.Frozen != nil || !w.Fits(term, g.Range) {
		s.kit.Failed(w, errNotLeader)
		return
	}
	g.putHeld(changes)
	s.whenSaved(func() { _ = s.kit.Applied(term, w) })
}

// failWrites is for a group that no longer serves.
func (g *group) failWrites(err error) {
	for _, w := range g.writes {
		g.s.kit.Failed(w, err)
	}
	clear(g.writes)
}

// Orders.

// Obey returns once the step is proposed. Its entry takes effect only at the epoch that the region has now.
func (q quarry) Obey(_ context.Context, step storekit.Step) error {
	err := q.do(func() error { return q.begin(step) })
	if errors.Is(err, raft.ErrProposalDropped) {
		return storekit.ErrNotYet
	}
	return err
}

func (s *store) begin(step storekit.Step) error {
	g, right := s.guarded(step.Region), s.guarded(step.Right)
	switch {
	case g == nil, step.Kind == storekit.Merge && right == nil:
		return client.ErrOutdated
	case step.Kind == storekit.AddLearner:
		return g.proposePeers(peerChange(pb.ConfChangeAddLearnerNode, step.Store))
	case step.Kind == storekit.Promote, step.Kind == storekit.Remove:
		return g.proposeVoters(step.Store, step.Leaving)
	case step.Kind == storekit.Transfer:
		g.transfer(step.Store)
		return nil
	case step.Kind == storekit.Merge:
		return right.propose(command{Freeze: &freeze{Left: g.ID, Epoch: g.Epoch, Term: g.term}})
	default:
		cut := &split{FirstID: step.Pieces[1].ID}
		for _, piece := range step.Pieces[1:] {
			cut.Keys = append(cut.Keys, piece.Range.Start)
		}
		return g.propose(command{Split: cut})
	}
}

// guarded returns the group that a guard names, or nil if that does not hold. A joint or frozen region is about to change.
func (s *store) guarded(guard region.Region) *group {
	if g := s.groups[guard.ID]; g != nil && g.isLeader() && g.term == guard.Term && g.Epoch == guard.Epoch && !g.isJoint() && g.Frozen == nil {
		return g
	}
	return nil
}

// Other stores.

// urlOf returns where a store serves HTTP.
func (s *store) urlOf(ctx context.Context, id uint64) (string, error) {
	peer, err := s.kit.Peer(ctx, id)
	return s.url(peer.Labels[httpLabel]), err
}

// checkCluster refuses a store that a restore has left behind, and that still runs.
func (s *store) checkCluster(theirs uint64) error {
	if theirs != 0 && theirs != s.folder.Cluster {
		return client.ErrWrongCluster
	}
	return nil
}
