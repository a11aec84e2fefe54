package server

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/beat"
	"quarry.example/quarry/server/internal/feed/changelog"
	"quarry.example/quarry/server/internal/feed/frontier"
	"quarry.example/quarry/server/internal/feed/relay"
)

// A server is cut off after so many checks in a row. A peer that has died is listed until its lease lapses.
const noReplicaChecks, noPeerChecks = 3, 6

var errGivingWay = refusal.Unavailable.Because("this feed server is stuck or cut off from the stores, and gives way to the others")

// source fills the log. It captures the shard that the server holds and the one that it stands by for.
type source struct {
	address string
	log     *changelog.Log
	capture Capture
	mesh    *relay.Mesh
	// servers says who captures what, for proxies.
	servers merge.Directory
	stuck   time.Duration

	view              atomic.Pointer[view]
	sightings         sightings
	changes, expiries atomic.Uint64
	// changed is signalled when the log is given any, or a proxy is.
	changed wake.Signal
	// broken, once set, is why the log lacks a change that was captured.
	broken atomic.Pointer[error]
	// resolved is of all the keys captured.
	resolved atomic.Uint64
	// workedAt is the mesh's clock at the last seal or change.
	workedAt atomic.Int64
	// noReplicas and noPeers count the checks in a row that found those out of reach.
	noReplicas, noPeers atomic.Int64
	checkedView         *view
	checkedTick         region.Timestamp

	// changing is taken before mu, by whoever starts or stops keys.
	changing, mu sync.Mutex
	duties       *keymap.Map[duty]
	spans        *btree.BTreeG[*span]
	// generation is that of the shards last adopted. Other keys than theirs are kept for keepFor more reviews.
	generation uint64
	keepFor    int
	// settled is the last shards that all holders had caught up with.
	settled *quarryv1.FeedShards
	// ranges counts those that are captured, and shard is nil if the server holds none.
	// They are changed under mu, and read without it, so that a stuck server can still say what it is doing.
	ranges atomic.Int64
	shard  atomic.Pointer[region.Range]
}

// view is what the metadata service last said.
type view struct {
	// cutoff was now, laggingAfter before.
	now, cutoff, retention region.Timestamp
	directory              *quarryv1.ListFeedServersResponse
}

// ago returns the timestamp of d before now.
func (v *view) ago(d time.Duration) region.Timestamp {
	return max(region.TimestampAt(v.now.Time().Add(-d)), 1)
}

func newSource(config Config, log *changelog.Log, mesh *relay.Mesh) *source {
	s := &source{
		address: config.Advertise, log: log, mesh: mesh, stuck: config.Timeouts.Stuck, changed: wake.NewSignal(),
		duties: keymap.New(uncaptured, nil), spans: btree.NewBTreeGOptions((*span).before, btree.Options{NoLocks: true}),
	}
	s.setDuty(region.Range{}, uncaptured)
	s.view.Store(new(view))
	s.capture = config.Stores.NewCapture(frontier.Output{Changes: s.append, Expired: s.skip})
	return s
}

func (s *source) append(encoded []byte) {
	count, err := s.log.AppendEncoded(encoded)
	if s.changes.Add(uint64(count)); err != nil {
		s.broken.Store(new(err))
	}
	s.changed.Raise()
	s.workedAt.Store(int64(s.mesh.Clock.Now()))
}

// skip gives up on changes that a store has discarded. Only subscribers that need them are refused.
func (s *source) skip(keys region.Range, through region.Timestamp) {
	s.log.Skip(keys, through)
	s.expiries.Add(1)
}

// advance resolves and seals what has come, on each beat until ctx ends or a change is lost.
func (s *source) advance(ctx context.Context) error {
	for wake.Sleep(ctx, beat.Until(time.Now(), beat.Seal, beat.Every)) {
		if err := s.broken.Load(); err != nil {
			return *err
		}
		s.resolved.Store(uint64(s.capture.Advance()))
		s.log.Seal()
		s.workedAt.Store(int64(s.mesh.Clock.Now()))
	}
	return nil
}

// healthy is false while this server cannot serve and another may: its capture is stuck, or it hears
// neither stores nor peers. It then stops renewing its lease, and subscribers should be sent away.
func (s *source) healthy() bool {
	return s.mesh.Clock.Now()-time.Duration(s.workedAt.Load()) < s.stuck && !s.mesh.Isolated(s.stuck) || !s.hasPeers()
}

func (s *source) hasPeers() bool { return s.leasedPeers() > 0 }

func (s *source) leasedPeers() (peers int) {
	for _, server := range s.view.Load().directory.GetServers() {
		if server.GetLeased() && server.GetAddress() != s.address {
			peers++
		}
	}
	return peers
}

func (s *source) reachesEveryShard() bool {
	table := s.view.Load().directory.GetShards()
	for i := range table.GetShards() {
		if !slices.ContainsFunc(merge.Capturers(table, i), s.mesh.Reaches) {
			return false
		}
	}
	return true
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
	return (s.noReplicas.Load() >= noReplicaChecks || s.noPeers.Load() >= noPeerChecks) && s.hasPeers()
}

// describe fills in the source's part of a status.
func (s *source) describe(status *quarryv1.FeedStatusResponse) {
	relaying := s.mesh.Status()
	status.Resolved, status.Changes, status.ExpiredRanges = s.resolved.Load(), s.changes.Load(), s.expiries.Load()
	status.OvertakenMillis = s.sightings.overtaken(region.Timestamp(status.GetResolved()))
	status.RelayedStores, status.Peers, status.GivingWay = uint32(relaying.RelayedStores), uint32(relaying.Peers), !s.healthy()
	status.CapturedRanges = uint32(s.ranges.Load())
	if shard := s.shard.Load(); shard != nil {
		status.Shard = &quarryv1.KeyRange{Start: shard.Start, End: shard.End}
	}
}
