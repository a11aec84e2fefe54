package main

import (
	"encoding/json"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/region"
)

// replay applies a command as the group's next entry.
func (g *group) replay(c command) {
	if c.Write == nil {
		c.Guard = g.Epoch
	}
	g.apply(&pb.Entry{Index: new(g.Applied.Index + 1), Term: new(uint64(1)), Data: must(json.Marshal(c))})
}

func writeOf(key string, at region.Timestamp) command {
	return command{Write: &region.Change{Key: []byte(key), Value: []byte("v"), Timestamp: at}}
}

// takeSnapshot is of a later region, with one version of its first key.
func (s *store) takeSnapshot(id uint64, from, to string) error {
	st, versions := stateOf(id, from, to, 9, 1, 1, 2), new(pebble.Batch)
	st.Applied.Index = 9
	putChange(versions, *writeOf(from, 99).Write)
	defer s.group(id).advance()
	return s.install(&snapshot{From: 2, Term: 1, State: st}, versions)
}

func TestACopyThatHasCededKeysLeavesThemAloneAndIsWholeAfterItsSplits(t *testing.T) {
	s := idleStore(t, stateOf(7, "a", "z", 1, 1, 1, 2))
	listen(s, 2)
	g := s.group(7)
	g.replay(writeOf("b", 1))
	g.replay(writeOf("u", 2))
	require.ErrorContains(t, s.takeSnapshot(9, "t", "z"), "another copy", "its leader may be about to send the log")
	g.leaderless = cedeTicks + 1
	require.ErrorContains(t, s.takeSnapshot(10, "m", "t"), "another copy", "the keys after those may have no other copy")
	require.NoError(t, s.takeSnapshot(9, "t", "z"))
	require.NoError(t, s.takeSnapshot(10, "m", "t"))
	require.Equal(t, between("a", "m"), g.region().Range)

	g.replay(writeOf("g", 3))
	g.replay(writeOf("v", 4))
	g.replay(command{Split: &split{Keys: [][]byte{[]byte("f"), []byte("t")}, FirstID: 8}})
	require.Nil(t, g.Ceded)
	middle := s.group(8)
	require.Equal(t, between("f", "m"), middle.held())
	middle.replay(writeOf("n", 5))
	middle.replay(command{Split: &split{Keys: [][]byte{[]byte("m")}, FirstID: 10}})
	require.Nil(t, middle.Ceded)

	require.NoError(t, s.commit(pebble.NoSync))
	var kept []string
	require.NoError(t, s.data.History(region.Range{}, 0, math.MaxUint64, func(c region.Change) error {
		kept = append(kept, string(c.Key))
		return nil
	}))
	require.Equal(t, []string{"b", "g", "m", "t"}, kept)
	require.Len(t, s.copies, 4)
}

func TestACopyCedesTheKeysAfterASnapshotsOnlyIfTheStoreHasLeftThemAll(t *testing.T) {
	s := idleStore(t, stateOf(7, "a", "z", 1, 1, 1, 2))
	g := s.group(7)
	g.leaderless = cedeTicks + 1
	mayCede := func(gone departure) bool {
		return g.mayCede(&snapshot{State: stateOf(9, "m", "t", 9, 1, 1, 2), gone: gone})
	}
	require.True(t, mayCede(departure{between("t", "z"), 7, 1}))
	require.False(t, mayCede(departure{between("t", "w"), 7, 1}))
	require.False(t, mayCede(departure{between("t", "z"), 7, 0}), "the copy has changed since")
}

func TestNoCopyCedesKeysThatAMergeMayNeed(t *testing.T) {
	left, right := stateOf(7, "a", "c", 2, 1, 1, 2), stateOf(8, "c", "e", 2, 1, 1, 2)
	right.Frozen = &freeze{Left: 7, Epoch: left.Epoch}
	s := idleStore(t, left, right)
	for _, g := range s.copies {
		g.leaderless = cedeTicks + 1
	}
	require.ErrorContains(t, s.takeSnapshot(9, "b", "c"), "another copy")
	require.ErrorContains(t, s.takeSnapshot(10, "d", "e"), "another copy")
}
