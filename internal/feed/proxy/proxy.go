// Package proxy merges the shards for a subscriber that wants one stream. It reads this server's keys from package session and
// the others' from their servers, with the code by which a Go client that is sent much merges them itself.
//
// A change of which some parts have been passed on is finished byte for byte, from another server if need be, or the proxy
// fails. Proxies that share a stream never wait for each other: one that falls behind gets a stream of its own. No call
// waits. A Proxy belongs to one goroutine at a time, which must dismiss it.
package proxy

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedconn"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/internal/fairshare"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/session"
	"quarry.example/quarry/server/internal/feed/source"
)

// readsPerMessage bounds the work for a message when the pieces give little.
const readsPerMessage = 16

// Hub is what a server's proxies share.
type Hub struct {
	source   *source.Source
	sessions *session.Registry
	// peers has the connections to the other servers. passedOn counts their streams.
	peers    *feedconn.Pool
	PassedOn atomic.Int64
	crowds   crowds
	// probe answers a probe of this server itself.
	probe func(*quarryv1.SubscribeRequest, *session.Sender) (merge.Probe, error)
}

// NewHub returns one whose proxies read this server's keys from sessions, and the others' through peers.
func NewHub(sessions *session.Registry, peers *feedconn.Pool, probe func(*quarryv1.SubscribeRequest, *session.Sender) (merge.Probe, error)) *Hub {
	return &Hub{source: sessions.Source, sessions: sessions, peers: peers, probe: probe, crowds: crowds{of: map[question]*crowd{}}}
}

// Proxy merges the shards for a subscriber that wants one stream.
type Proxy struct {
	hub    *Hub
	sender *session.Sender
	// claimant is charged for every piece, on this server and on the others.
	claimant fairshare.Claimant
	memory   fairshare.Account
	label    string
	wake     func()
	feed     *merge.Feed
	locals   []*localStream
	// charged is what it holds of the memory for subscribers, besides its streams.
	charged int64
	// merges says that the subscriber can ask the shards itself, and so needs none captured for it.
	merges bool
	// err is a refusal of this server's own, which the subscriber should take to another.
	err error
	// lostAt is when a stream of its last broke.
	lostAt time.Time
	// begun is the change that the last message ended in the middle of, or nil.
	begun *begunChange

	// The streams put what they read in room. joining says that the message has changes already, and so cannot take a part.
	room    []byte
	joining bool
	now     time.Time
}

// NewProxy serves a request that has been checked. It calls wake, on any goroutine, when there is more to read.
func (h *Hub) NewProxy(request *quarryv1.SubscribeRequest, sender *session.Sender, wake func()) (*Proxy, error) {
	p := &Proxy{hub: h, sender: sender, claimant: fairshare.Claimant(request.GetClaimant()), memory: h.sessions.MemoryFor(request), label: request.GetLabel(), wake: wake, charged: session.ChargeFor(request) / 2, merges: request.GetMerges()}
	if !p.memory.TryAcquire(p.charged) {
		return nil, session.ErrFull
	}
	h.sessions.SubscriberCount.Add(1)
	p.feed = p.follow(merge.Config{
		Keys: wire.RangeFromProto(request.GetRange()), After: region.Timestamp(request.GetAfter()),
		Contents: request.GetContents(), ContentsFrom: request.GetContentsFrom(), PreviousOf: request.GetPreviousOf(),
		ResolvedEvery: time.Duration(request.GetResolvedEveryMillis()) * time.Millisecond,
	})
	if p.err != nil {
		p.Dismiss()
		return nil, p.err
	}
	return p, nil
}

func (p *Proxy) follow(config merge.Config) *merge.Feed {
	config.Directory, config.Network, config.Seed = &p.hub.source.Servers, p, rand.Uint64()
	config.Unserved, config.Lost = p.unserved, func(error) { p.lostAt = time.Now() }
	return merge.New(config, time.Now())
}

// unserved deals with keys that no other server gives, or none fast enough.
func (p *Proxy) unserved(keys region.Range) {
	if p.merges {
		p.err = merge.ErrElsewhere
	} else {
		p.hub.source.Rescue(keys, p.feed.Resolved())
	}
}

// Dismiss gives back all that it holds.
func (p *Proxy) Dismiss() {
	p.endChange()
	p.feed.Close()
	p.hub.sessions.SubscriberCount.Add(-1)
	p.memory.Release(p.charged)
}

// InChange says that the last message ended in the middle of a change.
func (p *Proxy) InChange() bool { return p.begun != nil }

// Resumable returns the point from which the subscriber could resume, or 0 during the contents.
func (p *Proxy) Resumable() region.Timestamp {
	if p.feed.InContents() {
		return 0
	}
	return p.feed.Resolved()
}

// CatchingUp says whether any of its sessions on this server is.
func (p *Proxy) CatchingUp() bool {
	return slices.ContainsFunc(p.locals, func(l *localStream) bool { return l.CatchingUp() })
}

// Read joins what the pieces have into one message, as far as it can.
func (p *Proxy) Read(room []byte, now time.Time) (out feedwire.Message, more bool, err error) {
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
func (p *Proxy) Open(server string, request *quarryv1.SubscribeRequest) merge.Stream {
	h := p.hub
	request.Peer, request.Label, request.Claimant = true, p.label, uint64(p.claimant)
	if server == h.source.Address {
		sub, err := h.sessions.NewSubscriber(request, p.sender, p.wake)
		if err != nil {
			return p.refused(err)
		}
		p.locals = append(p.locals, &localStream{Subscriber: sub, proxy: p})
		return p.locals[len(p.locals)-1]
	}
	return p.openRemote(server, request)
}

// Probe implements merge.Network.
func (p *Proxy) Probe(server string, request *quarryv1.SubscribeRequest) merge.Probe {
	request.Claimant = uint64(p.claimant)
	if server != p.hub.source.Address && request.GetDirect() {
		return p.call(server, request)
	}
	asked, err := p.hub.probe(request, p.sender)
	if err != nil {
		return refused{err}
	}
	return asked
}

// Refresh implements merge.Network. A server lists the others every second anyway.
func (*Proxy) Refresh(bool) {}

// call leaves what comes until the subscriber's next round, unless that would hold the other server up.
func (p *Proxy) call(server string, request *quarryv1.SubscribeRequest) *feedconn.Stream {
	request.ClusterId = p.hub.source.Cluster.ClusterID()
	return p.hub.peers.Stream(context.Background(), server, request, func(pressing bool) {
		if pressing {
			p.wake()
		}
	})
}

// refused ends the proxy, unless the refusal only says to ask another server. In the middle of a change it waits for
// memory, since a gRPC subscriber could be sent away only with all the others on its connection.
func (p *Proxy) refused(err error) refused {
	switch {
	case p.begun != nil && errors.Is(err, session.ErrFull), errors.Is(err, merge.ErrElsewhere), errors.Is(err, merge.ErrShortLog):
	case errors.Is(err, refusal.Expired): // The feed ends with it, unless it can go back to another server.
	default:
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
	*session.Subscriber
	proxy *Proxy
	// drained says that it has nothing more for the message that is being made.
	drained bool
	err     error
}

func (l *localStream) Read() (feedwire.Message, bool) {
	if l.drained || l.err != nil {
		return feedwire.Message{}, false
	}
	p := l.proxy
	m, more, err := l.ReadWhole(p.room, p.now)
	if err == nil && !p.joining {
		more = l.ReadPart(&m, p.room, p.now) || more
	}
	if l.drained = !more; err == nil && l.drained && l.Stranded() {
		err = session.ErrStranded
	}
	switch {
	case err == nil:
		return m, more || len(m.Changes) > 0 || m.Resolved != 0
	case errors.Is(err, session.ErrLargeLost):
		l.err = merge.ErrAgain
	default:
		l.err = p.refused(err).err
	}
	return feedwire.Message{}, false
}

func (l *localStream) State() (bool, error) { return true, l.err }

func (l *localStream) Close() {
	l.proxy.locals = slices.DeleteFunc(l.proxy.locals, func(other *localStream) bool { return other == l })
	l.Dismiss()
}
