package server

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/feed/feedconn"
	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

const (
	// importCredit is what a peer may send ahead. All that comes goes into the log at once.
	importCredit = 4 << 20
	// importPatience is how long a shard's servers may all refuse, as they do until they have seen a new
	// layout, before this one captures the shard itself.
	importPatience = time.Second
)

// importer subscribes to some keys of one shard, at its holder or its standby, and appends them to the
// log. Each subscribed range has its own, so that nothing outside it holds its resolved timestamp back.
type importer struct {
	source *source
	keys   region.Range
	// gate is that of its changes in the log. It rises only under the source's lock.
	gate, resolved atomic.Uint64

	// The source's lock guards the rest.
	users int
	shard placedShard
	from  region.Timestamp
	// attempt is nil between two, and after the last.
	attempt *importAttempt
	// refusers are the servers that have failed since one last accepted, the first of them at refusedAt.
	refusers  []string
	refusedAt time.Time
	// lastResort says that all of them have.
	lastResort bool
}

// importAttempt is an importer's subscription at one server.
type importAttempt struct {
	*importer
	server       string
	subscription feedconn.Subscription
	opened       chan struct{}
	// abandoned says that it skipped changes after it was closed, so nothing more of it may be used.
	accepted, abandoned bool
	parts               feedwire.Parts
	owed                int
}

// through returns how far the log has every change to the keys.
func (i *importer) through() region.Timestamp {
	return max(i.from, region.Timestamp(i.resolved.Load()))
}

// covered is through, as far as every reader of the log is concerned.
func (i *importer) covered() region.Timestamp {
	if i.gate.Load() != 0 {
		return 1
	}
	return i.through()
}

// importKeys has keys imported, from a timestamp if they are not yet. The caller holds mu, also to close the watch.
func (s *source) importKeys(keys region.Range, shard placedShard, from region.Timestamp) part {
	name := [2]string{string(keys.Start), string(keys.End)}
	i := s.imports[name]
	if i == nil {
		i = s.newImporter(keys, from)
		s.raiseImported(keys, i.covered())
		s.imports[name] = i
		s.importCount.Add(1)
	}
	if i.users, i.shard = i.users+1, shard; i.users == 1 || i.attempt != nil && !slices.Contains(shard.servers, i.attempt.server) {
		i.lastResort = false
		i.connect()
	}
	return part{keys, &i.gate, Watch{Resolved: func() region.Timestamp { return region.Timestamp(i.resolved.Load()) }, Close: func() {
		if i.users--; i.users == 0 {
			i.disconnect()
			delete(s.imports, name)
			s.importCount.Add(-1)
		}
	}}}
}

// newImporter may overtake other importers of the same keys. So it leaves out nothing that they lack,
// or, if one of them is held, it is gated, and that one's subscribers do not see it.
func (s *source) newImporter(keys region.Range, from region.Timestamp) *importer {
	others := from
	for _, through := range s.imported.Pieces(keys) {
		others = min(others, cmp.Or(through, from))
	}
	if others >= min(from, max(s.view.Load().cutoff, 2)) {
		s.startLog(keys, others)
		return &importer{source: s, keys: keys, from: others}
	}
	for part, through := range s.imported.Pieces(keys) {
		if through == 0 {
			s.log.Start(part, from)
		}
	}
	i := &importer{source: s, keys: keys, from: from}
	i.gate.Store(uint64(from))
	return i
}

// TakeBack implements feedconn.Receiver. An import does not allow it.
func (*importAttempt) TakeBack(int) {}

func (i *importer) disconnect() {
	if i.attempt != nil {
		i.attempt.subscription.Close()
		i.attempt = nil
	}
}

// connect tries the next of the shard's servers: the holder first, unless it is out of reach.
func (i *importer) connect() {
	s := i.source
	i.disconnect()
	// A server that reaches no other would send the subscriber away, and end the import, before those had failed.
	if s.noPeers.Load() >= noPeerChecks {
		i.giveUp()
	}
	untried := slices.DeleteFunc(slices.Clone(i.shard.servers), func(server string) bool {
		return server == s.address || slices.Contains(i.refusers, server)
	})
	if len(untried) == 0 {
		i.later(0, i.fallBack)
		return
	}
	a := &importAttempt{importer: i, server: untried[max(slices.IndexFunc(untried, s.mesh.Reaches), 0)], opened: make(chan struct{})}
	// Only text that is not UTF-8 fails to encode.
	request, _ := proto.Marshal(&quarryv1.SubscribeRequest{
		Range: wire.RangeToProto(i.keys), After: uint64(i.through()), Peer: true, ClusterId: s.clusterID(), Label: "feed server",
		LastResort: i.lastResort, LogOnly: true,
	})
	a.subscription, i.attempt = s.peers.Open(a.server, request, a), a
	a.subscription.Grant(importCredit)
	close(a.opened)
}

// leaveSlowServer tries the shard's servers afresh, if the link from the one in use is slow. If no other's is
// prompt, this server captures the shard itself.
func (i *importer) leaveSlowServer() {
	s := i.source
	if i.attempt == nil || !s.mesh.PassesOver(i.attempt.server) {
		return
	}
	i.refusers, i.lastResort = nil, false
	if !slices.ContainsFunc(i.shard.servers, func(server string) bool { return server != s.address && s.mesh.Reaches(server) }) {
		i.giveUp()
	}
	i.connect()
}

// giveUp has connect try none of the shard's servers, and fall back at once.
func (i *importer) giveUp() { i.refusers, i.refusedAt = slices.Clone(i.shard.servers), time.Time{} }

// later calls do with the lock held, unless the importer has been closed or connected meanwhile.
func (i *importer) later(wait time.Duration, do func()) {
	time.AfterFunc(wait, func() {
		i.source.mu.Lock()
		defer i.source.mu.Unlock()
		if i.users > 0 && i.attempt == nil {
			do()
		}
	})
}

// fallBack is for when no other server gives the keys.
func (i *importer) fallBack() {
	s := i.source
	if time.Since(i.refusedAt) < importPatience && len(s.having(i.keys, uncaptured)) > 0 {
		i.refusers, i.lastResort = i.refusers[:0], true
		i.later(retryPause, i.connect)
		return
	}
	s.noteImported(nil)
	s.attach(i.shard.keys, s.view.Load().startPoint(i.through()))
	s.serve(i.shard.keys)
}

// Receive implements feedconn.Receiver.
func (a *importAttempt) Receive(changes []byte, resolved region.Timestamp, part bool) {
	if a.abandoned {
		return
	}
	a.accepted = true
	a.source.appendImported(a.parts.Join(changes, part), region.Timestamp(a.gate.Load()))
	// An earlier attempt may still be running, and any promise is as good as another.
	if uint64(resolved) > a.resolved.Load() {
		a.resolved.Store(uint64(resolved))
	}
	if a.owed += len(changes); a.owed >= importCredit/4 {
		<-a.opened
		a.subscription.Grant(a.owed)
		a.owed = 0
	}
}

// Skip implements feedconn.Skipper.
func (a *importAttempt) Skip(through region.Timestamp) {
	a.source.mu.Lock()
	defer a.source.mu.Unlock()
	if a.abandoned = a.attempt != a; !a.abandoned {
		a.resumeAfter(through)
	}
}

// resumeAfter has the import go on as a gated one. Those of its subscribers that are further back
// then read the stores' history themselves, and the others do not wait for that.
func (i *importer) resumeAfter(skipped region.Timestamp) {
	i.from = max(i.from, skipped)
	i.gate.Store(max(i.gate.Load(), uint64(skipped)))
}

// Fail implements feedconn.Receiver.
func (a *importAttempt) Fail(err error) { go a.recover(err) }

func (a *importAttempt) recover(err error) {
	s, i := a.source, a.importer
	s.mu.Lock()
	defer s.mu.Unlock()
	if i.attempt != a {
		return
	}
	if a.accepted || i.refusers == nil {
		i.refusers, i.refusedAt, i.lastResort = nil, time.Now(), false
	}
	// One that is catching up will be done before this server could be.
	if i.refusers = append(i.refusers, a.server); errors.Is(err, refusal.NotReady) {
		i.refusedAt = time.Now()
	}
	if errors.Is(err, refusal.Expired) {
		i.from = max(i.through(), s.view.Load().now)
		s.skip(i.keys, i.from)
	}
	i.connect()
}
