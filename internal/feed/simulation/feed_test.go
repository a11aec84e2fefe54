package simulation

import (
	"bytes"
	"hash/crc32"
	"slices"

	"quarry.example/quarry/internal/feed/storestep"
	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
)

// feed is a model feed server: a real frontier, its connections, and the checks on what it says.
type feed struct {
	world    *world
	after    region.Timestamp
	frontier *frontier.Frontier
	links    []*link // by node; nil while there is none
	watches  []watch
	// delivered is each key's newest delivered timestamp, and resolved the highest that any watch
	// has shown for it.
	delivered, resolved []region.Timestamp
	repeats             int
}

type watch struct {
	span
	*frontier.Watch
}

// link is a connection, with whatever is on the wire in each direction.
type link struct {
	feed             *feed
	node             *node
	session          storestep.Session
	source           *frontier.Source
	requests, events []storewire.Message
	// busy is set while the session is in a call, and ended once it has failed.
	busy, ended bool
}

func (w *world) addFeed(after region.Timestamp) *feed {
	f := &feed{world: w, after: after, links: make([]*link, len(w.nodes))}
	f.delivered, f.resolved = slices.Repeat([]region.Timestamp{after}, len(allKeys)), slices.Repeat([]region.Timestamp{after}, len(allKeys))
	f.frontier = frontier.New(after, f.deliver)
	w.feeds = append(w.feeds, f)
	return f
}

func (f *feed) watch(keys span) watch {
	f.watches = append(f.watches, watch{keys, f.frontier.Watch(keys.keys())})
	return f.watches[len(f.watches)-1]
}

// deliver checks that a change is true, is in its key's order, and is not already resolved.
func (f *feed) deliver(change *region.Change) {
	t, key := f.world.t, slices.Index(allKeys, string(change.Key))
	truth := f.world.committed[key]
	at := slices.IndexFunc(truth, func(c region.Change) bool { return sameChange(&c, change) })
	switch {
	case at < 0:
		t.Fatalf("key %q at %d was delivered, but never committed like that", change.Key, change.Timestamp)
	case change.Timestamp <= f.resolved[key]:
		t.Fatalf("key %q at %d was delivered after resolved timestamp %d", change.Key, change.Timestamp, f.resolved[key])
	case at > 0 && truth[at-1].Timestamp > f.delivered[key]:
		t.Fatalf("key %q at %d was delivered before its change at %d", change.Key, change.Timestamp, truth[at-1].Timestamp)
	case change.Timestamp <= f.delivered[key]:
		f.repeats++
	default:
		f.delivered[key] = change.Timestamp
	}
}

// advance checks that no watch has passed a change that is undelivered, or may yet be committed.
func (f *feed) advance() {
	f.frontier.Advance()
	for _, w := range f.watches {
		for key := w.lo; key < w.hi; key++ {
			if owed := f.firstOwed(key); w.Resolved() >= owed {
				f.world.t.Fatalf("keys %v are resolved to %d, past key %q at %d", w.span, w.Resolved(), allKeys[key], owed)
			}
			f.resolved[key] = max(f.resolved[key], w.Resolved())
		}
	}
}

// firstOwed returns the earliest timestamp at which key has, or may get, an undelivered change.
func (f *feed) firstOwed(key int) region.Timestamp {
	owed := f.world.clock + 1
	for _, change := range f.world.committed[key] {
		if change.Timestamp > f.delivered[key] {
			owed = min(owed, change.Timestamp)
		}
	}
	for _, wr := range f.world.writes {
		if wr.key == key && wr.saved == nil && wr.commit > f.after {
			owed = min(owed, wr.commit)
		}
	}
	return owed
}

func (f *feed) connect(n *node, exact bool) *link {
	l := &link{feed: f, node: n, source: f.frontier.Connect(n.id, exact, func() {})}
	l.session = storestep.Connect(n.store, l)
	f.links[n.id-1] = l
	return l
}

// drop breaks the connection, and loses what is on the wire.
func (l *link) drop() {
	l.source.Disconnect()
	l.session.Disconnect()
	l.feed.links[l.node.id-1] = nil
}

func (w *world) decode(frames []byte) (messages []storewire.Message) {
	w.said = crc32.Update(w.said, crc32.IEEETable, frames)
	for reader := wire.NewFrameReader(bytes.NewReader(frames)); ; {
		batch, err := reader.Next()
		if err != nil {
			return messages
		}
		for _, frame := range batch {
			var m storewire.Message
			frame.Body = bytes.Clone(frame.Body)
			w.must(m.Decode(frame))
			messages = append(messages, m)
		}
	}
}

// Write puts the session's output on the wire.
func (l *link) Write(frames []byte) (int, error) {
	l.events = append(l.events, l.feed.world.decode(frames)...)
	l.feed.world.meanwhile()
	return len(frames), nil
}

// serve has the store answer up to limit requests and then flush. It reports whether there were any.
func (l *link) serve(limit int) (served bool) {
	if l.busy || l.ended || l.node.paused {
		return false
	}
	l.busy = true
	defer func() { l.busy = false }()
	if requests := l.source.TakeRequests(); len(requests) > 0 {
		l.requests = append(l.requests, l.feed.world.decode(requests)...)
	}
	for ; limit > 0 && len(l.requests) > 0 && !l.ended; limit-- {
		l.ended, served = l.session.Handle(&l.requests[0]) != nil, true
		l.requests = l.requests[1:]
	}
	l.ended = l.ended || l.session.Flush() != nil
	return served
}

// receive has the frontier apply up to limit events. It reports whether there were any.
func (l *link) receive(limit int) (received bool) {
	for ; limit > 0 && len(l.events) > 0; limit-- {
		l.feed.world.must(l.feed.frontier.Apply(l.source, &l.events[0]))
		l.events, received = l.events[1:], true
	}
	return received
}

const unlimited = 1 << 30

// sync lets a feed and the nodes, or else all nodes, talk until they have nothing more to say. It
// checks the watches after every event.
func (f *feed) sync(nodes ...*node) {
	if len(nodes) == 0 {
		nodes = f.world.nodes
	}
	for talking := true; talking; {
		talking = false
		for _, n := range nodes {
			l := f.links[n.id-1]
			if l == nil {
				l = f.connect(n, false)
			}
			talking = l.serve(unlimited) || talking
			for l.receive(1) {
				talking = true
				f.advance()
			}
			if l.ended {
				l.drop()
				talking = true
			}
		}
	}
	f.advance()
}
