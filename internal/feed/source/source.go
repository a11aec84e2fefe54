// Package source fills a feed server's log. It captures the shard that the server holds the lease of and the one that it
// stands by for, and tells readers how far each range is resolved.
//
// Every change to a span at or before its resolved timestamp is in the log, or no later than the log's base. A span that
// has lost some of its keys never resolves further. Leases only place work: any number of servers may capture one range.
// The progress that a lease saves never passes a session that the stores keep waiting, so retention does not either.
package source

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/beat"
	"quarry.example/quarry/server/internal/feed/changelog"
	"quarry.example/quarry/server/internal/feed/frontier"
	"quarry.example/quarry/server/internal/feed/relay"
	"quarry.example/quarry/server/internal/feed/timeouts"
)

// A server is cut off after so many checks in a row. A peer that has died is listed until its lease lapses.
const noReplicaChecks, noPeerChecks = 3, 6

// ErrGivingWay is for the subscribers of a source that is not Healthy.
var ErrGivingWay = refusal.Unavailable.Because("this feed server is stuck or cut off from the stores, and gives way to the others")

// Source fills the log. It captures the shard that the server holds and the one that it stands by for.
type Source struct {
	Config
	Capture Capture
	// Servers says who captures what, for proxies.
	Servers merge.Directory

	lease    lease
	measured atomic.Pointer[measurement]

	view              atomic.Pointer[View]
	Sightings         sightings
	Changes, expiries atomic.Uint64
	// Changed is signalled when the log is given any, or a proxy is.
	Changed wake.Signal
	// broken, once set, is why the log lacks a change that was captured.
	broken atomic.Pointer[error]
	// resolved is of all the keys captured.
	resolved atomic.Uint64
	// workedAt is the mesh's clock at the last seal or change.
	workedAt atomic.Int64
	// noReplicas and noPeers count the checks in a row that found those out of reach.
	noReplicas, noPeers atomic.Int64
	checkedView         *View
	checkedTick         region.Timestamp

	// changing is taken before mu, by whoever starts or stops keys.
	changing, mu sync.Mutex
	duties       *keymap.Map[duty]
	spans        *btree.BTreeG[*Span]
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

// View is what the metadata service last said.
type View struct {
	// Cutoff was now, laggingAfter before.
	Now, Cutoff, Retention region.Timestamp
	Directory              *quarryv1.ListFeedServersResponse
}

// ago returns the timestamp of d before now.
func (v *View) ago(d time.Duration) region.Timestamp {
	return max(region.TimestampAt(v.Now.Time().Add(-d)), 1)
}

// Cluster is what a Source needs of the metadata service.
type Cluster interface {
	ClusterID() uint64
	Retention(ctx context.Context) (point region.Timestamp, window time.Duration, err error)
	Timestamp(ctx context.Context) (region.Timestamp, error)
	FeedDirectory(ctx context.Context) (*quarryv1.ListFeedServersResponse, error)
	Subscriptions(ctx context.Context) ([]client.NamedSubscription, error)
	RenewFeedLease(ctx context.Context, request *quarryv1.RenewFeedLeaseRequest) (*quarryv1.RenewFeedLeaseResponse, error)
}

// Config sets up a Source.
type Config struct {
	Address  string
	Cluster  Cluster
	Timeouts timeouts.Set
	Logger   *slog.Logger
	Log      *changelog.Log
	Mesh     *relay.Mesh
	// Writes must be given the events of the stores that Mesh relays.
	Writes     *WriteSample
	NewCapture func(frontier.Output) Capture
}

// New returns one that captures no keys yet.
func New(config Config) *Source {
	s := &Source{
		Config: config, Changed: wake.NewSignal(),
		duties: keymap.New(uncaptured, nil), spans: btree.NewBTreeGOptions((*Span).before, btree.Options{NoLocks: true}),
	}
	s.setDuty(region.Range{}, uncaptured)
	s.view.Store(new(View))
	s.Capture = config.NewCapture(frontier.Output{Changes: s.append, Expired: s.skip})
	return s
}

func (s *Source) append(encoded []byte) {
	count, err := s.Log.AppendEncoded(encoded)
	if s.Changes.Add(uint64(count)); err != nil {
		s.broken.Store(new(err))
	}
	s.Changed.Raise()
	s.workedAt.Store(int64(s.Mesh.Clock.Now()))
}

// skip gives up on changes that a store has discarded. Only subscribers that need them are refused.
func (s *Source) skip(keys region.Range, through region.Timestamp) {
	s.Log.Skip(keys, through)
	s.expiries.Add(1)
}

// Advance resolves and seals what has come, on each beat until ctx ends or a change is lost.
func (s *Source) Advance(ctx context.Context) error {
	for wake.Sleep(ctx, beat.Until(time.Now(), beat.Seal, beat.Every)) {
		if err := s.broken.Load(); err != nil {
			return *err
		}
		s.resolved.Store(uint64(s.Capture.Advance()))
		s.Log.Seal()
		s.workedAt.Store(int64(s.Mesh.Clock.Now()))
	}
	return nil
}

// Healthy is false while this server cannot serve and another may: its capture is stuck, or it hears
// neither stores nor peers. It then stops renewing its lease, and subscribers should be sent away.
func (s *Source) Healthy() bool {
	return s.Mesh.Clock.Now()-time.Duration(s.workedAt.Load()) < s.Timeouts.Stuck && !s.Mesh.Isolated(s.Timeouts.Stuck) || !s.hasPeers()
}

func (s *Source) hasPeers() bool { return s.LeasedPeers() > 0 }

// LeasedPeers counts the other servers that have a lease.
func (s *Source) LeasedPeers() (peers int) {
	for _, server := range s.view.Load().Directory.GetServers() {
		if server.GetLeased() && server.GetAddress() != s.Address {
			peers++
		}
	}
	return peers
}

// ReachesEveryShard says whether each has a server that answers this one.
func (s *Source) ReachesEveryShard() bool {
	table := s.view.Load().Directory.GetShards()
	for i := range table.GetShards() {
		if !slices.ContainsFunc(merge.Capturers(table, i), s.Mesh.Reaches) {
			return false
		}
	}
	return true
}

// CheckReach counts a missed refresh only if stores have ticked, which shows that the replicas serve others.
func (s *Source) CheckReach(context.Context) error {
	v, tick := s.view.Load(), s.Capture.Newest()
	if v != s.checkedView {
		s.noReplicas.Store(0)
	} else if tick > s.checkedTick {
		s.noReplicas.Add(1)
	}
	s.checkedView, s.checkedTick = v, tick
	if s.noPeers.Add(1); s.Mesh.Status().Peers > 0 || !s.hasPeers() {
		s.noPeers.Store(0)
	}
	return nil
}

// CutOff says that this server has lost the replicas, or all the other servers. What holds up a
// subscriber here then may not do so elsewhere.
func (s *Source) CutOff() bool {
	return (s.LacksReplicas() || s.noPeers.Load() >= noPeerChecks) && s.hasPeers()
}

// LacksReplicas says that the replicas serve others, and not this server.
func (s *Source) LacksReplicas() bool { return s.noReplicas.Load() >= noReplicaChecks }

// Describe fills in the source's part of a status.
func (s *Source) Describe(status *quarryv1.FeedStatusResponse) {
	relaying := s.Mesh.Status()
	status.Resolved, status.Changes, status.ExpiredRanges = s.resolved.Load(), s.Changes.Load(), s.expiries.Load()
	status.OvertakenMillis = s.Sightings.Overtaken(region.Timestamp(status.GetResolved()))
	status.RelayedStores, status.Peers, status.GivingWay = uint32(relaying.RelayedStores), uint32(relaying.Peers), !s.Healthy()
	status.CapturedRanges = uint32(s.ranges.Load())
	if shard := s.shard.Load(); shard != nil {
		status.Shard = &quarryv1.KeyRange{Start: shard.Start, End: shard.End}
	}
}

// Refresh reads the time, the feed servers and the retention point.
func (s *Source) Refresh(ctx context.Context) error {
	var v View
	var err error
	if v.Retention, _, err = s.Cluster.Retention(ctx); err != nil {
		return err
	}
	// A closed cluster gives no timestamp, so the directory is an open one's.
	if v.Now, err = s.Cluster.Timestamp(ctx); err != nil {
		return err
	}
	if v.Directory, err = s.Cluster.FeedDirectory(ctx); err != nil {
		return err
	}
	s.Sightings.note(v.Now)
	v.Cutoff = s.Sightings.ago(LaggingAfter)
	s.SetView(&v)
	s.Log.Forget(v.Retention)
	s.Servers.Update(v.Directory)
	var peers, lapsed []string
	for _, server := range v.Directory.GetServers() {
		if peers = append(peers, server.GetAddress()); !server.GetLeased() {
			lapsed = append(lapsed, server.GetAddress())
		}
	}
	s.Mesh.SetServers(peers, lapsed...)
	return nil
}

// View returns what the metadata service last said. It is never nil.
func (s *Source) View() *View { return s.view.Load() }

// SetView replaces it.
func (s *Source) SetView(v *View) { s.view.Store(v) }

// Capture takes the changes to the keys that are started.
type Capture interface {
	Run(ctx context.Context) error
	Start(keys region.Range, after region.Timestamp)
	Stop(keys region.Range)
	AttachedAt() time.Time
	Full() bool
	Advance() region.Timestamp
	Newest() region.Timestamp
	Progress(keys region.Range, floor, cutoff region.Timestamp, limit int) []frontier.Mark
	Stretches(keys region.Range, n int) (total int, starts [][]byte)
	Holders(keys region.Range, limit int) []frontier.Holder
	Follow(keys region.Range) Watch
}

// Watch is the resolved timestamp of one range, as of its Capture's last Advance.
type Watch struct {
	Resolved func() region.Timestamp
	Close    func()
}
