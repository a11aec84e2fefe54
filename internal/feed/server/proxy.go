package server

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/feed/feedconn"
	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/feed/merge"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

const (
	// remoteBytes is what may wait for a proxy from another server. Those that read fast share 32 MiB more.
	remoteBytes = feedwire.InitialCredit + feedwire.Overdraft
	// readsPerMessage bounds the work for a message when the pieces give little.
	readsPerMessage = 16
)

var errSlowLink = refusal.Unavailable.Because("the link from that feed server is slow")

// proxy merges the shards for a subscriber that wants one stream, as the Go client does for itself. It keeps
// no log: what another server sends waits there until the subscriber has room for it.
type proxy struct {
	server *Server
	sender *sender
	label  string
	wake   func()
	feed   *merge.Feed
	locals []*localStream
	// charged is what it holds of the memory for subscribers, besides its streams.
	charged int64
	// err is a refusal of this server's own, which the subscriber should take to another.
	err error
	// begun is the change that the last message ended in the middle of, or nil.
	begun *begunChange

	// The streams put what they read in room. joining says that the message has changes already, and so cannot take a part.
	room    []byte
	joining bool
	now     time.Time
}

func (s *Server) newProxy(request *quarryv1.SubscribeRequest, sender *sender, wake func()) (*proxy, error) {
	p := &proxy{server: s, sender: sender, label: request.GetLabel(), wake: wake, charged: chargeFor(request) / 2}
	if !s.memory.subscribers.TryAcquire(p.charged) {
		return nil, errFull
	}
	s.subscriberCount.Add(1)
	p.feed = p.follow(merge.Config{
		Keys: wire.RangeFromProto(request.GetRange()), After: region.Timestamp(request.GetAfter()),
		Contents: request.GetContents(), ContentsFrom: request.GetContentsFrom(),
		ResolvedEvery: time.Duration(request.GetResolvedEveryMillis()) * time.Millisecond,
	})
	if p.err != nil {
		p.dismiss()
		return nil, p.err
	}
	return p, nil
}

func (p *proxy) follow(config merge.Config) *merge.Feed {
	config.Directory, config.Network, config.Seed = &p.server.source.servers, p, rand.Uint64()
	config.Unserved = func(keys region.Range) { p.server.source.rescue(keys, p.feed.Resolved()) }
	return merge.New(config, time.Now())
}

func (p *proxy) dismiss() {
	p.endChange()
	p.feed.Close()
	p.server.subscriberCount.Add(-1)
	p.server.memory.subscribers.Release(p.charged)
}

func (p *proxy) catchingUp() bool {
	return slices.ContainsFunc(p.locals, func(l *localStream) bool { return l.catchingUp() })
}

// read joins what the pieces have into one message, as far as it can.
func (p *proxy) read(room []byte, now time.Time) (out feedwire.Message, more bool, err error) {
	for _, l := range p.locals {
		l.drained = false
	}
	defer func() { p.room = nil }()
	if p.now = now; p.begun != nil {
		return p.readRest(room)
	}
	alone := p.feed.InContents()
	for range readsPerMessage {
		used := len(out.Changes)
		p.room, p.joining = room[used:used], used > 0 || out.Resolved != 0
		m, some, err := p.feed.Read(now)
		if err = cmp.Or(p.err, err); err != nil || !some {
			return out, false, err
		}
		out = feedwire.Message{Changes: room[:used+len(m.Changes)], Resolved: max(out.Resolved, m.Resolved), Part: m.Part}
		if m.Part {
			p.begun = &begunChange{length: feedwire.ChangeBytes(m.Changes), timestamp: feedwire.TimestampOf(m.Changes)}
			p.begun.add(m.Changes)
		}
		if alone || m.Part || len(out.Changes) > cap(room)/2 {
			break
		}
	}
	return out, true, nil
}

// Open implements merge.Network.
func (p *proxy) Open(server string, request *quarryv1.SubscribeRequest) merge.Stream {
	s := p.server
	if request.Peer, request.Label = true, p.label; server == s.Address() {
		sub, err := s.newSubscriber(request, p.sender, p.wake)
		if err != nil {
			return p.refused(err)
		}
		p.locals = append(p.locals, &localStream{subscriber: sub, proxy: p})
		return p.locals[len(p.locals)-1]
	}
	if s.mesh.PassesOver(server) {
		return refused{errSlowLink}
	}
	if !s.memory.subscribers.TryAcquire(remoteBytes) {
		return p.refused(errFull)
	}
	s.passedOn.Add(1)
	return &remoteStream{Stream: p.call(server, request), proxy: p, server: server}
}

// Probe implements merge.Network.
func (p *proxy) Probe(server string, request *quarryv1.SubscribeRequest) merge.Probe {
	if server != p.server.Address() {
		return p.call(server, request)
	}
	asked, err := p.server.newProbe(request)
	if err != nil {
		return refused{err}
	}
	return asked
}

// Refresh implements merge.Network. A server lists the others every second anyway.
func (*proxy) Refresh(bool) {}

// call leaves what comes until the subscriber's next round, unless that would hold the other server up.
func (p *proxy) call(server string, request *quarryv1.SubscribeRequest) *feedconn.Stream {
	request.ClusterId = p.server.cluster.ClusterID()
	return p.server.peers.Stream(context.Background(), server, request, func(pressing bool) {
		if pressing {
			p.wake()
		}
	})
}

// refused ends the proxy, unless the refusal only says to ask another server.
func (p *proxy) refused(err error) refused {
	if !errors.Is(err, merge.ErrElsewhere) && !errors.Is(err, merge.ErrShortLog) {
		p.err = cmp.Or(p.err, err)
	}
	return refused{err}
}

// refused is a stream or probe that has failed.
type refused struct{ err error }

func (refused) Read() (feedwire.Message, bool)                 { return feedwire.Message{}, false }
func (r refused) State() (bool, error)                         { return false, r.err }
func (r refused) Answer() (region.Timestamp, time.Time, error) { return 0, time.Time{}, r.err }
func (refused) Close()                                         {}

// localStream reads keys that this server captures.
type localStream struct {
	*subscriber
	proxy *proxy
	// drained says that it has nothing more for the message that is being made.
	drained bool
	err     error
}

func (l *localStream) Read() (feedwire.Message, bool) {
	if l.drained || l.err != nil {
		return feedwire.Message{}, false
	}
	p := l.proxy
	m, more, err := l.readWhole(p.room, p.now)
	if err == nil && !p.joining {
		more = l.readPart(&m, p.room, p.now) || more
	}
	if l.drained = !more; err == nil && l.drained && l.stranded() {
		err = errStranded
	}
	if err != nil {
		l.err = p.refused(err).err
		return feedwire.Message{}, false
	}
	return m, more || len(m.Changes) > 0 || m.Resolved != 0
}

func (l *localStream) State() (bool, error) { return true, l.err }

func (l *localStream) Close() {
	l.proxy.locals = slices.DeleteFunc(l.proxy.locals, func(other *localStream) bool { return other == l })
	l.dismiss()
}

// remoteStream cuts another server's messages to the room that the proxy has.
type remoteStream struct {
	*feedconn.Stream
	proxy  *proxy
	server string
	// rest is what is left of the last message, and owed of a change that is being given in parts.
	rest feedwire.Message
	owed int
}

func (r *remoteStream) Read() (m feedwire.Message, some bool) {
	if len(r.rest.Changes) == 0 && r.rest.Resolved == 0 {
		if r.rest, some = r.Stream.Read(); !some {
			return m, false
		}
	}
	data, room := r.rest.Changes, r.proxy.room
	taken, most := 0, min(len(data), cap(room))
	for size := feedwire.ChangeBytes(data); r.owed == 0 && size > 0 && taken+size <= most; size = feedwire.ChangeBytes(data[taken:]) {
		taken += size
	}
	switch {
	case taken == len(data):
		m.Resolved, r.rest.Resolved = r.rest.Resolved, 0
	case taken == 0 && !r.proxy.joining:
		r.owed = cmp.Or(r.owed, feedwire.ChangeBytes(data))
		taken = min(most, r.owed)
		r.owed -= taken
	}
	m.Changes, m.Part, r.rest.Changes = room[:copy(room[:taken], data)], r.owed > 0, data[taken:]
	return m, true
}

func (r *remoteStream) State() (bool, error) {
	if len(r.rest.Changes) > 0 || r.rest.Resolved != 0 {
		return true, nil
	}
	if r.owed == 0 && r.proxy.server.mesh.PassesOver(r.server) {
		return false, errSlowLink
	}
	return r.Stream.State()
}

func (r *remoteStream) Close() {
	r.Stream.Close()
	r.proxy.server.passedOn.Add(-1)
	r.proxy.server.memory.subscribers.Release(remoteBytes)
}
