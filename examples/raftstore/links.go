package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/region"
)

const (
	// A link is down after silentTicks in which either end has heard nothing. That decides when to elect, and never what is true.
	silentTicks = 10
	redialTicks = 5 * silentTicks
	maxQueued   = 1 << 14
	// A queue with maxQueuedBytes takes no more entries. They stay in their logs, from which Raft sends them again.
	maxQueuedBytes = 32 << 20
)

type kind uint8

const (
	beat kind = iota
	// beatWanted asks for a beat with a new timestamp, before the next tick.
	beatWanted
	withdrawal
	raftMessage
)

// envelope is one message on a link.
type envelope struct {
	Kind kind
	// Cluster is the sender's.
	Cluster uint64
	// Time is the latest timestamp that the sender has taken.
	Time region.Timestamp
	// Echo is the Time of the last beat that the sender got, or 0.
	Echo region.Timestamp
	// Deaf says, in a beat, that the sender hears nothing.
	Deaf bool

	Group, ConfVer uint64
	PeersChanged   position
	Raft           []byte
	Supports       bool
	FrozenAt       uint64
	// JoinedIn is the receiver's, as the sender's copy has it.
	JoinedIn uint64
}

// link is all that passes between this store and another, apart from snapshots. Each direction is a stream, which is the
// body of one HTTP request. A stream never skips a message: it ends instead.
type link struct {
	s     *store
	store uint64
	// queue feeds the stream that goes out, until hangUp ends its life.
	queue  chan *envelope
	life   context.Context
	hangUp context.CancelFunc
	// queuedBytes is the size of the Raft messages in queue.
	queuedBytes *atomic.Int64
	// incoming is the only stream that is listened to.
	incoming *inlet

	// told is the Time of the last beat, and asked that of the last request for one.
	told, asked region.Timestamp
	// overtaken is how long the other store has been ticking since this one last did.
	overtaken time.Duration
	// silent counts the ticks without a byte, and down those since the link was last up.
	silent, down int
	// up says that the connection is alive, and so is worth using. The other store may still be late.
	up bool
	// echo is when the last round trip of beats began, and slow counts the ticks in a row at which that was old.
	echo region.Timestamp
	slow int
}

// inlet notes that bytes have come, since beats can be held up behind a long message or a backlog.
type inlet struct {
	io.Reader
	flowed atomic.Bool
}

func (i *inlet) Read(p []byte) (int, error) {
	n, err := i.Reader.Read(p)
	if n > 0 {
		i.flowed.Store(true)
	}
	return n, err
}

func (s *store) link(store uint64) *link {
	l := s.links[store]
	if l == nil {
		l = &link{s: s, store: store, up: true}
		s.links[store] = l
		l.dial()
		l.beat()
	}
	return l
}

func (l *link) setUp(up bool) {
	if l.up != up {
		l.up, l.down = up, 0
		l.void()
	}
}

// void takes the store to have withdrawn from every group, and wakes those.
func (l *link) void() {
	for _, g := range l.s.groups {
		if g.hears(l.store) || slices.Contains(g.members(), l.store) {
			g.forget(l.store)
		}
	}
}

func (l *link) tick() {
	if l.overtaken = 0; l.incoming != nil && l.incoming.flowed.Swap(false) {
		l.silent = 0
	}
	if l.silent++; l.silent >= silentTicks {
		l.setUp(false)
	}
	if l.judgeDelay(); !l.up {
		l.down++
	}
	if l.life.Err() != nil || l.down > redialTicks {
		l.down = 0
		l.hangUp()
		l.dial()
	}
	l.beat()
}

func (l *link) beat() { l.send(&envelope{Kind: beat, Time: l.s.now, Deaf: l.silent >= silentTicks}) }

func (l *link) askForBeat() {
	if l.asked < l.s.now {
		l.asked = l.s.now
		l.send(&envelope{Kind: beatWanted})
	}
}

// isBacklogged says that there is no room for what a later tick would say again.
func (l *link) isBacklogged() bool { return len(l.queue) > maxQueued/2 }

// takes says whether a message is worth sending now. Raft makes up for any that is not.
func (l *link) takes(m *pb.Message) bool {
	if kind := m.GetType(); kind == pb.MsgHeartbeat || kind == pb.MsgHeartbeatResp || kind == pb.MsgPreVote {
		return l.up && !l.isBacklogged()
	}
	return l.up && (len(m.GetEntries()) == 0 || l.queuedBytes.Load() < maxQueuedBytes)
}

func (l *link) send(e *envelope) {
	e.Cluster, e.Echo = l.s.folder.Cluster, l.told
	select {
	case l.queue <- e:
		l.queuedBytes.Add(int64(len(e.Raft)))
	default:
		l.queue = nil
		l.hangUp()
	}
}

func (l *link) dial() {
	queue, queuedBytes := make(chan *envelope, maxQueued), new(atomic.Int64)
	life, hangUp := context.WithCancel(l.s.life)
	l.queue, l.queuedBytes, l.life, l.hangUp = queue, queuedBytes, life, hangUp
	l.s.running.Go(func() {
		defer hangUp()
		_ = l.s.stream(life, l.store, "link", func(ctx context.Context, w *bufio.Writer) error {
			out := gob.NewEncoder(w)
			err := out.Encode(l.s.id)
			for err == nil {
				select {
				case e := <-queue:
					queuedBytes.Add(-int64(len(e.Raft)))
					if err = out.Encode(e); err == nil && len(queue) == 0 {
						err = w.Flush()
					}
				case <-ctx.Done():
					err = ctx.Err()
				}
			}
			return err
		})
	})
}

// stream calls a store with a body that write makes meanwhile.
func (s *store) stream(ctx context.Context, store uint64, what string, write func(context.Context, *bufio.Writer) error) error {
	ctx, cancel := context.WithCancel(ctx)
	body, pipe := io.Pipe()
	called := make(chan error, 1)
	go func() {
		_, err := s.call(ctx, store, what, body)
		cancel()
		called <- errors.Join(err, body.Close())
	}()
	w := bufio.NewWriterSize(pipe, 32<<10)
	pipe.CloseWithError(errors.Join(write(ctx, w), w.Flush()))
	return <-called
}

func (s *store) serveLink(r *http.Request) ([]byte, error) {
	stream := &inlet{Reader: r.Body}
	in := gob.NewDecoder(stream)
	var from uint64
	if err := in.Decode(&from); err != nil {
		return nil, err
	}
	ctx, hangUp := context.WithCancel(r.Context())
	defer hangUp()
	whileCurrent := func(event func(*link)) {
		s.post(func() {
			if l := s.link(from); l.incoming == stream {
				event(l)
			} else {
				hangUp()
			}
		})
	}
	s.post(func() {
		l := s.link(from)
		l.incoming, l.told = stream, 0
		l.void()
	})
	defer whileCurrent(func(l *link) { l.setUp(false) })
	for ctx.Err() == nil {
		e, m := new(envelope), new(pb.Message)
		if err := in.Decode(e); err != nil {
			return nil, err
		}
		if err := errors.Join(s.checkCluster(e.Cluster), proto.Unmarshal(e.Raft, m)); err != nil {
			return nil, err
		}
		s.beforeHearing(from)
		whileCurrent(func(l *link) { l.receive(e, m) })
	}
	return nil, ctx.Err()
}

func (l *link) receive(e *envelope, m *pb.Message) {
	switch s := l.s; {
	case e.Kind == beat:
		if e.Time > s.now {
			l.overtaken += min(e.Time.Time().Sub(l.told.Time()), tickLength)
		}
		l.told, l.echo, l.silent = e.Time, cmp.Or(e.Echo, e.Time), 0
		// A store that gets no timestamps while others do must fall silent, so that they take over its regions.
		l.setUp(!e.Deaf && l.overtaken < silentTicks*tickLength)
	case e.Kind == beatWanted:
		select {
		case s.beatsWanted <- l:
		default: // The next tick has one.
		}
	case e.Kind == withdrawal && s.groups[e.Group] != nil:
		s.groups[e.Group].forget(l.store)
	case e.Kind == raftMessage:
		g := s.group(e.Group)
		// An entry or a vote is worth having however late it is. But a link that is down would not wake the group again.
		if g.step(e, m); !l.up {
			g.forget(l.store)
		}
	}
}
