package feeds

import (
	"bytes"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/shard"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

const (
	// serverLeaseMillis is how much uptime a feed server's lease lasts.
	serverLeaseMillis = 3 * rules.TickMillis
	defaultMaxWait    = 60 * 60_000
)

// shardTable says which feed server captures which keys, and how far it has got. Leases only place
// work: no answer to a subscriber rests on them. Its records are replaced, never changed.
type shardTable struct {
	generation uint64
	shards     []*quarryv1.FeedShard
	leases     map[string]serverLease
	// maxWait is the most uptime for which retention waits for capture, and newest spans that much.
	maxWait int64
	newest  timeline
}

type serverLease struct {
	renewed          int64
	subscribers      uint32
	changesPerSecond uint64
	// caughtUp is the generation whose shard the server has caught up with, or 0.
	caughtUp uint64
}

func newShardTable() shardTable {
	return shardTable{leases: map[string]serverLease{}, maxWait: defaultMaxWait}
}

// tick ends lapsed leases, and returns how far every key has been captured, or waited for in vain.
func (t *shardTable) tick(now sample, recent int) region.Timestamp {
	maps.DeleteFunc(t.leases, func(_ string, l serverLease) bool { return now.uptime-l.renewed > serverLeaseMillis })
	t.newest.add(now, t.maxWait, recent)
	givenUp := t.newest.trim(now.uptime - t.maxWait)
	captured, waiting := now.timestamp, false
	for _, s := range t.shards {
		_, found := shard.OldestAfter(s.GetProgress(), givenUp)
		waiting = waiting || found
		// Progress is a summary, in which a range that has been given up can hide one that has not. So
		// only the shard's holder may leave it out. Other servers may have stopped a tick short of that one.
		oldest, _ := shard.OldestAfter(s.GetProgress(), 0)
		captured = min(captured, max(t.newest.tickBefore(oldest), givenUp))
	}
	if !waiting && t.unserved() {
		t.generation, t.shards = t.generation+1, nil
	}
	return captured
}

// unserved says that there were feed servers, and that none is left.
func (t *shardTable) unserved() bool { return len(t.leases) == 0 && len(t.shards) > 0 }

// givenUp returns the timestamp before which retention waits for nothing.
func (t *shardTable) givenUp(uptime int64) region.Timestamp { return t.newest.at(uptime - t.maxWait) }

// RenewServerLease takes a feed server's progress, and tells it its shard.
func (t *Table) RenewServerLease(s rules.Step, request *quarryv1.RenewFeedLeaseRequest) (*quarryv1.RenewFeedLeaseResponse, error) {
	address, progress, table := request.GetAddress(), request.GetProgress(), &t.shards
	if err := shard.CheckProgress(progress); err != nil {
		return nil, err
	}
	if _, err := t.RegisterServer(s, &quarryv1.RegisterFeedServerRequest{Address: address}); err != nil {
		return nil, err
	}
	lease := serverLease{renewed: t.Uptime, subscribers: request.GetSubscribers()}
	// Converting a float that is out of range would differ between machines.
	if rate := request.GetWrites().GetTotal(); rate > 0 && rate < 1<<53 {
		lease.changesPerSecond = uint64(rate)
	}
	if request.GetCaughtUp() {
		lease.caughtUp = request.GetGeneration()
	}
	table.leases[address] = lease
	response := &quarryv1.RenewFeedLeaseResponse{Generation: table.generation, GivenUp: uint64(table.givenUp(t.Uptime))}
	at := slices.IndexFunc(table.shards, func(held *quarryv1.FeedShard) bool { return held.GetServer() == address })
	if at < 0 {
		return response, nil
	}
	if progress != nil && request.GetGeneration() == table.generation {
		table.shards[at] = &quarryv1.FeedShard{Range: table.shards[at].GetRange(), Server: address, Progress: progress}
	}
	response.Shard = table.shards[at]
	return response, nil
}

// AssignShards replaces the shards. Each key keeps its progress, and the first shards start from now.
func (t *Table) AssignShards(s rules.Step, request *quarryv1.FeedShards) (*emptypb.Empty, error) {
	return t.shards.assign(s, request)
}

func (t *shardTable) assign(s rules.Step, request *quarryv1.FeedShards) (*emptypb.Empty, error) {
	if request.GetGeneration() != t.generation {
		return nil, refusal.Fenced.Because("the feed shards have changed since this plan was made")
	}
	if !coverAllKeys(request.GetShards()) {
		return nil, refusal.Invalid.Because("feed shards must cover every key once, in order, and number at most %d", shard.MaxShards)
	}
	for _, assigned := range request.GetShards() {
		assigned.Progress = shard.Inherit(t.shards, wire.RangeFromProto(assigned.GetRange()), s.Timestamp)
	}
	t.generation, t.shards = t.generation+1, request.GetShards()
	return new(emptypb.Empty), nil
}

func coverAllKeys(shards []*quarryv1.FeedShard) bool {
	var next []byte
	for i, s := range shards {
		keys := wire.RangeFromProto(s.GetRange())
		if keys.Validate() != nil || !bytes.Equal(keys.Start, next) || (len(keys.End) == 0) != (i == len(shards)-1) {
			return false
		}
		next = keys.End
	}
	return len(shards) > 0 && len(shards) <= shard.MaxShards
}

func (t *shardTable) saveShards() []byte {
	buf := t.newest.appendTo(wire.AppendUints(nil, t.generation, uint64(t.maxWait)))
	buf = wire.AppendUints(buf, uint64(len(t.leases)))
	for _, address := range slices.Sorted(maps.Keys(t.leases)) {
		lease := t.leases[address]
		buf = wire.AppendUints(wire.AppendBytes(buf, []byte(address)), uint64(lease.renewed), uint64(lease.subscribers), lease.changesPerSecond, lease.caughtUp)
	}
	// Only text that is not UTF-8 fails to encode, and these records were decoded from the log.
	buf, _ = rules.AppendRecords(buf, t.shards)
	return buf
}

func (t *shardTable) loadShards(d *wire.Decoder) {
	t.generation, t.maxWait, t.newest = d.Uint(), int64(d.Uint()), readTimeline(d)
	rules.ReadEach(d, func() {
		address := string(d.Bytes())
		t.leases[address] = serverLease{int64(d.Uint()), uint32(d.Uint()), d.Uint(), d.Uint()}
	})
	rules.ReadRecords(d, func(s *quarryv1.FeedShard) { t.shards = append(t.shards, s) })
}

// Directory returns the feed servers with the state of their leases, and the
// shards, without their lagging ranges. Its keys must not be changed.
func (t *Table) Directory() *quarryv1.ListFeedServersResponse {
	directory := &quarryv1.ListFeedServersResponse{Servers: t.Servers()}

	directory.Missing = t.missingServers()
	table := &t.shards
	for i, server := range directory.GetServers() {
		lease, leased := table.leases[server.GetAddress()]
		server = proto.CloneOf(server)
		server.Leased, server.Subscribers, server.CaughtUp = leased, lease.subscribers, leased && lease.caughtUp == table.generation
		server.ChangesPerSecond = lease.changesPerSecond
		directory.Servers[i] = server
	}
	directory.Shards = &quarryv1.FeedShards{Generation: table.generation}
	for _, s := range table.shards {
		oldest, _ := shard.OldestAfter(s.GetProgress(), 0)
		progress := &quarryv1.CaptureProgress{ResumeAfter: s.GetProgress().GetResumeAfter(), Captured: uint64(oldest)}
		directory.Shards.Shards = append(directory.Shards.Shards, &quarryv1.FeedShard{Range: s.GetRange(), Server: s.GetServer(), Progress: progress})
	}
	return directory
}

// SkipGenerations begins a new generation of shards, numbered at least least.
func (t *Table) SkipGenerations(least uint64) {
	t.shards.generation = max(t.shards.generation+1, least)
}
