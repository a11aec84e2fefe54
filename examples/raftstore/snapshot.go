package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"net/http"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storekit"
)

const maxSnapshotsOut = 4

// snapshot is the head of a stream that has every version of a region's keys. It has a connection of its own, so that it holds up no beat.
type snapshot struct {
	Cluster, From, Term uint64
	// Plan is the generation of the sender's last plan.
	Plan     uint64
	State    state
	Horizons []storekit.Horizon
	// gone is what the receiver has found out.
	gone departure
}

// sendSnapshot is called when the turn is saved, so the disk agrees with the group.
func (g *group) sendSnapshot(to uint64) {
	s, l, node := g.s, g.s.link(to), g.raft
	if !g.leads || g.Ceded != nil || !l.up || s.snapshotsOut == maxSnapshotsOut {
		node.ReportSnapshot(to, raft.SnapshotFailure)
		return
	}
	s.snapshotsOut++
	versions, life := must(s.data.db.NewIter(boundsOf(g.Range))), l.life
	m := s.kit.Manifest()
	head := snapshot{Cluster: m.Cluster, Plan: m.Plan, Horizons: m.Horizons, From: s.id, Term: g.term, State: g.state}
	sent := refill{g.Applied.Index, life}
	g.refills[to] = sent
	s.running.Go(func() {
		outcome := raft.SnapshotFinish
		if s.stream(life, to, "snapshot", func(_ context.Context, w *bufio.Writer) error {
			out := gob.NewEncoder(w)
			return errors.Join(out.Encode(head), drain(versions, func(c region.Change) error { return out.Encode(c) }))
		}) != nil {
			outcome = raft.SnapshotFailure
		}
		s.post(func() {
			s.snapshotsOut--
			if node.ReportSnapshot(to, outcome); outcome == raft.SnapshotFailure && g.refills[to] == sent {
				delete(g.refills, to)
			}
		})
	})
}

// serveSnapshot takes one snapshot at a time, and keeps it in memory until all of it can be saved.
func (s *store) serveSnapshot(r *http.Request) ([]byte, error) {
	next, head, versions := gob.NewDecoder(r.Body).Decode, new(snapshot), new(pebble.Batch)
	if err := next(head); err != nil {
		return nil, err
	}
	if err := s.checkCluster(head.Cluster); err != nil {
		return nil, err
	}
	beside, err := ask(s, func() (*inlet, error) { return s.link(head.From).incoming, nil })
	if err != nil {
		return nil, err
	}
	head.gone = s.findDeparture(r.Context(), head.State.Range)
	s.data.replacing.Lock()
	defer s.data.replacing.Unlock()
	_, err = ask(s, func() ([]*group, error) {
		// Otherwise each of a dead sender's snapshots would be waited for in turn.
		if l := s.link(head.From); l.incoming != beside || l.silent >= silentTicks {
			return nil, errors.New("the sender's link has fallen silent")
		}
		return s.admit(head)
	})
	for err == nil {
		var c region.Change
		if err = next(&c); err == nil {
			putChange(versions, c)
		}
	}
	// A body that is cut short ends in another error.
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return nil, s.do(func() error {
		// It gets a turn to itself, so that no split or merge comes between the checks and the save.
		s.endTurn()
		defer s.endTurn()
		return s.install(head, versions)
	})
}

// admit says why a snapshot cannot be taken now, or returns the copies that make way: those of regions that have been merged into it, and any that cedes keys.
func (s *store) admit(head *snapshot) (replaced []*group, _ error) {
	st, g := &head.State, s.group(head.State.ID)
	if !g.holdsKeys() && st.Epoch.ConfVer <= g.Epoch.ConfVer {
		return nil, errors.New("the store has left the region since")
	}
	for _, other := range s.copies {
		if other == g || !other.held().Overlaps(st.Range) {
			continue
		}
		if other.Epoch.Version >= st.Epoch.Version || bytes.Compare(other.Range.Start, st.Range.Start) <= 0 && !other.mayCede(head) {
			return nil, errors.New("another copy has some of the keys, and has yet to split or be deleted")
		}
		replaced = append(replaced, other)
	}
	return replaced, cmp.Or(s.admitKeys(head), context.Cause(s.life))
}

func (s *store) install(head *snapshot, versions *pebble.Batch) error {
	replaced, err := s.admit(head)
	if err != nil {
		return err
	}
	g := s.group(head.State.ID)
	g.restore = func() {
		if g.holdsKeys() {
			g.vacate()
		}
		for _, other := range replaced {
			if !head.State.Range.Contains(other.Range.Start) {
				other.cede(head.State.Range.Start)
				continue
			}
			other.vacate()
			other.drop(mergedAway)
		}
		check(s.batch.Apply(versions, nil))
		g.become(head.State)
		g.failWrites(errUnknown)
	}
	s.whenSaved(func() { g.restore = nil })
	g.step(&envelope{ConfVer: head.State.Epoch.ConfVer},
		&pb.Message{Type: pb.MsgSnap.Enum(), From: &head.From, To: &s.id, Term: &head.Term, Snapshot: head.State.raftSnapshot()})
	return nil
}
