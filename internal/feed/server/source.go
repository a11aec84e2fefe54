package server

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
	"quarry.example/quarry/server/internal/feed/relay"
)

const (
	// sealEvery is how long a change may wait for others to share its block.
	sealEvery = 10 * time.Millisecond
	// stuckAfter is how long a server may go without a round or a change, or without a word from any
	// store or peer, before it gives way to the others. One that is only busy would pass its overload on.
	stuckAfter = 750 * time.Millisecond
	// cutOffAfter is how many checks in a row must find a server out of touch.
	cutOffAfter = 3
)

var errGivingWay = refusal.Unavailable.Because("this feed server is stuck or cut off from the stores, and gives way to the others")

// source fills the log. It captures the shard that the server holds, on demand whatever else its
// subscribers need, and the other keys too while that is cheap.
type source struct {
	address string
	log     *changelog.Log
	capture Capture
	mesh    *relay.Mesh

	view              atomic.Pointer[view]
	changes, expiries atomic.Uint64
	// writes is for the next renewal, and recent for shedding.
	writes, recent writeSample
	// resolved is of all the keys captured.
	resolved atomic.Uint64
	// worked is how long after began the last round ended, or the last change came.
	began  time.Time
	worked atomic.Int64
	// noReplicas and noPeers count the checks in a row that found those out of reach.
	noReplicas, noPeers atomic.Int64
	checkedView         *view
	checkedTick         region.Timestamp

	mu sync.Mutex
	// needed gives each captured key the number of the last sweep that it was needed at, or else spare,
	// and others 0. warm is the keys to go on capturing when they are spare, and coolAt the sweep from
	// which more may be.
	needed         *keymap.Map[uint64]
	warm           *keymap.Map[bool]
	sweeps, coolAt uint64
	// ranges is at least how many ranges are captured, and shard is nil if the server holds none. They
	// are changed under mu, and read without it, so that a stuck server can still say what it is doing.
	ranges atomic.Int64
	shard  atomic.Pointer[region.Range]
}

// view is what the metadata service last said.
type view struct {
	now, retention region.Timestamp
	directory      *quarryv1.ListFeedServersResponse
}

// ago returns the timestamp of d before now.
func (v *view) ago(d time.Duration) region.Timestamp {
	return max(region.TimestampAt(v.now.Time().Add(-d)), 1)
}

func newSource(address string, log *changelog.Log, stores Stores, mesh *relay.Mesh) *source {
	s := &source{address: address, log: log, mesh: mesh, needed: keymap.New[uint64](0, nil), warm: keymap.New(false, nil), began: time.Now()}
	s.sweeps, s.writes.size, s.recent.size = spare+lingerSweeps+1, loadSampleKeys, spareSampleKeys
	s.view.Store(new(view))
	s.capture = stores.NewCapture(s.append, s.skip)
	return s
}

func (s *source) append(encoded []byte) {
	count := s.log.AppendEncoded(encoded)
	s.changes.Add(uint64(count))
	s.writes.add(encoded, count)
	s.recent.add(encoded, count)
	s.worked.Store(int64(time.Since(s.began)))
}

// skip gives up on changes that a store has discarded. Only subscribers that need them are refused.
func (s *source) skip(keys region.Range, through region.Timestamp) {
	s.log.Skip(keys, through)
	s.expiries.Add(1)
}

// advance does a round of resolving and sealing every sealEvery, until ctx ends.
func (s *source) advance(ctx context.Context) {
	for sleep(ctx, sealEvery) {
		s.resolved.Store(uint64(s.capture.Advance()))
		s.log.Seal()
		s.worked.Store(int64(time.Since(s.began)))
	}
}

// healthy is false while this server cannot serve and another may: its capture is stuck, or it hears
// neither stores nor peers. It then stops renewing its lease, and subscribers should be sent away.
func (s *source) healthy() bool {
	stuck := time.Since(s.began)-time.Duration(s.worked.Load()) > stuckAfter
	return !stuck && !s.mesh.Isolated(stuckAfter) || !s.hasPeers()
}

func (s *source) hasPeers() bool {
	return slices.ContainsFunc(s.view.Load().directory.GetServers(), func(server *quarryv1.FeedServer) bool {
		return server.GetLeased() && server.GetAddress() != s.address
	})
}

// checkReach counts a missed refresh only if stores have ticked, which shows that the replicas serve others.
func (s *source) checkReach(context.Context) error {
	v, tick := s.view.Load(), s.capture.Newest()
	if v != s.checkedView {
		s.noReplicas.Store(0)
	} else if tick > s.checkedTick {
		s.noReplicas.Add(1)
	}
	s.checkedView, s.checkedTick = v, tick
	if s.noPeers.Add(1); s.mesh.Status().Peers > 0 || !s.hasPeers() {
		s.noPeers.Store(0)
	}
	return nil
}

// cutOff says that this server has lost the replicas, or all the other servers. What holds up a
// subscriber here then may not do so elsewhere.
func (s *source) cutOff() bool {
	return max(s.noReplicas.Load(), s.noPeers.Load()) >= cutOffAfter && s.hasPeers()
}

// describe fills in the source's part of a status.
func (s *source) describe(status *quarryv1.FeedStatusResponse) {
	relaying := s.mesh.Status()
	status.Resolved, status.Changes, status.ExpiredRanges = s.resolved.Load(), s.changes.Load(), s.expiries.Load()
	status.RelayedStores, status.Peers, status.GivingWay = uint32(relaying.RelayedStores), uint32(relaying.Peers), !s.healthy()
	status.CapturedRanges = uint32(s.ranges.Load())
	if shard := s.shard.Load(); shard != nil {
		status.Shard = &quarryv1.KeyRange{Start: shard.Start, End: shard.End}
	}
}
