package delivery

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tidwall/btree"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/fairshare"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/beat"
	"quarry.example/quarry/server/internal/feed/changelog"
	"quarry.example/quarry/server/internal/feed/session"
	"quarry.example/quarry/server/internal/feed/source"
)

const (
	// queuedRequests is how many of a client's requests may wait for the mux.
	queuedRequests = 64
	// leastRoom is the least that a batch is given of the send buffer.
	leastRoom = narrowBytes / 2
	// stepsPerPermit bounds the use of a permit while subscriptions find little to send.
	stepsPerPermit = 16
)

var errStopping = refusal.Unavailable.Because("the feed server is stopping")

// mux serves all the subscriptions of one connection, on one goroutine. In each round, every one that
// is up to date gets a message if there is anything to say. Between rounds, those with a backlog get
// a message each in rotation, so they delay the others by one message at most.
type mux struct {
	session.Sender
	// call is for the log of denials.
	call     security.Attempt
	server   *Service
	conn     net.Conn
	requests chan request
	// release gives back the connection's own memory, and may be called again.
	release func()
	// reading is the goroutines that send requests.
	reading sync.WaitGroup
	pace    pacer
	place   *member
	window  window
	// peer says that the connection is from another server's proxies, which have rounds of their own to wait for.
	peer  bool
	sweep changelog.Sweep

	byID    map[uint32]*subscription
	byStart *btree.BTreeG[*subscription]
	due     []*subscription
	// Subscriptions with more to send wait in backlog, or in behind if they need one of the server's permits.
	backlog []*subscription
	behind  rotation
	permit  permit

	// buf is borrowed while there is something to write. err is the first failure to.
	buf *[]byte
	err error
	// written counts the bytes since the last round began, at roundAt.
	written int
	roundAt time.Time
	aliveAt time.Time

	wokenMu sync.Mutex
	woken   []*subscription
	wakeup  wake.Signal
}

// subscription is a reader on a mux. Until that is admitted it is nil, and only credit is counted.
type subscription struct {
	reader
	// direct is the reader, if that is a subscriber. start is its first key.
	direct   *session.Subscriber
	start    []byte
	id       uint32
	claimant fairshare.Claimant
	// least is the credit that it started with.
	credit, least int64
	// spent is the credit used since the last keep-alive.
	spent         int64
	returnsCredit bool
	// inBacklog says that the subscription is in backlog or behind, and so is left out of rounds.
	inBacklog, closed bool
	// resolvable and idle are this round's.
	resolvable region.Timestamp
	idle       bool
}

// newMux returns one that must be closed.
func newMux(s *Service, conn net.Conn) *mux {
	startsFirst := func(a, b *subscription) bool {
		return cmp.Or(bytes.Compare(a.start, b.start), cmp.Compare(a.id, b.id)) < 0
	}
	m := &mux{
		Sender: session.Sender{Address: conn.RemoteAddr().String()}, server: s, conn: conn, pace: pacer{moment: rand.Float64()},
		requests: make(chan request, queuedRequests), release: func() {},
		byID: map[uint32]*subscription{}, byStart: btree.NewBTreeGOptions(startsFirst, btree.Options{NoLocks: true}), wakeup: wake.NewSignal(),
	}
	m.place = s.joinGroup(&m.pace)
	return m
}

// ready is a channel that never blocks.
var ready = func() <-chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}()

func (m *mux) run(ctx context.Context) error {
	due := time.NewTimer(time.Microsecond)
	defer due.Stop()
	queue := m.server.permits.join(m.Claimant)
	defer queue.leave()
	var early <-chan struct{}
	for m.err == nil {
		var next, permits, turn <-chan struct{}
		if !m.behind.empty() {
			permits, turn = queue.free, queue.turn
		}
		if len(m.backlog) > 0 {
			next = ready
		} else if len(m.requests) == 0 && len(permits) == 0 {
			m.flush()
		}
		select {
		case <-due.C:
			early = m.pacedRound()
			due.Reset(m.pace.wait(time.Now()))
		case <-early:
			early = m.pacedRound()
			due.Reset(m.pace.period())
		case r := <-m.requests:
			m.handle(r)
		case <-m.wakeup:
			m.takeWoken()
		case <-next:
			m.step(dequeue(&m.backlog), time.Now())
		case <-permits:
			m.permit = permit{m.server.permits}
			m.catchUp()
		case <-turn:
			m.permit = permit{m.server.permits}
			m.catchUp()
		case <-ctx.Done():
			return errStopping
		}
	}
	return m.err
}

// pacedRound returns when the next may come early.
func (m *mux) pacedRound() (early <-chan struct{}) {
	// The round needs the period that follows it, to tell whether a keep-alive can wait.
	if m.pace.adjust(m.period()); !m.server.source.Healthy() {
		m.err = source.ErrGivingWay
		return nil
	}
	m.payDebt()
	m.written, m.roundAt, early = 0, time.Now(), m.place.nextEarly(&m.pace)
	m.round()
	m.flush()
	return early
}

// payDebt sends subscribers away for the regions' sake, the newest first, and in the end the connection.
func (m *mux) payDebt() {
	if m.server.sessions.Memory.Debt() == 0 {
		return
	}
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(m.byID))) {
		if !m.server.shed(func() { m.remove(m.byID[id]) }) {
			return
		}
		m.refuse(id, session.ErrFull)
	}
	if m.server.shed(m.release) {
		m.err = cmp.Or(m.err, session.ErrFull)
	}
}

func (m *mux) period() time.Duration {
	if m.peer {
		return periodFor(1, int64(len(m.byID)))
	}
	// A connection that fills its send buffers saves nothing by waiting.
	filling := min(time.Since(m.roundAt), time.Second) * framedBytes / time.Duration(max(m.written, 1))
	return min(m.server.usualPeriod(), max(filling.Truncate(beat.Every), beat.Every))
}

// catchUp serves the subscriptions that are behind, up to one write or stepsPerPermit, and gives the permit back.
func (m *mux) catchUp() {
	for steps, before := 0, m.written; steps < stepsPerPermit && !m.behind.empty() && m.written == before; steps++ {
		m.step(m.behind.take(), time.Now())
	}
	m.permit.end()
}

// close dismisses every subscriber. Requests must no longer be read.
func (m *mux) close() {
	for len(m.requests) > 0 {
		(<-m.requests).discard()
	}
	for _, sub := range m.byID {
		m.remove(sub)
	}
	if m.buf != nil {
		m.server.framedBuffers.giveBack(m.buf, true)
	}
	m.place.leave()
}

// directRanges returns those of the subscriptions, if they are few and all read this server's log alone.
func (m *mux) directRanges() []region.Range {
	if m.byStart.Len() > fewRanges {
		return nil
	}
	ranges := []region.Range{}
	for _, sub := range m.byStart.Items() {
		if sub.direct == nil {
			return nil
		}
		ranges = append(ranges, sub.direct.Keys())
	}
	return ranges
}

func (m *mux) handle(r request) {
	switch sub := m.byID[r.id]; {
	case r.on != nil && r.on != sub:
		r.discard()
	case r.refused != nil:
		m.remove(sub)
		m.refuse(r.id, r.refused)
	case r.admitted != nil:
		sub.reader, sub.claimant = r.admitted, r.claimant
		if sub.direct, _ = r.admitted.(*session.Subscriber); sub.direct != nil {
			sub.start, m.peer = sub.direct.Keys().Start, sub.direct.Proxied
		}
		m.byStart.Set(sub)
		m.place.want(m.directRanges())
		m.send(r.id, feedwire.OpBatch, m.room(), 0)
		m.enqueue(sub)
	case sub != nil && r.credit > 0:
		if sub.credit += r.credit; sub.credit <= r.credit {
			if sub.direct != nil {
				sub.direct.NoteCredit()
			}
			m.enqueue(sub)
		}
	case sub != nil:
		m.remove(sub)
	}
	if r.opened != nil {
		m.byID[r.id] = r.opened
	}
}

func (m *mux) remove(sub *subscription) {
	if delete(m.byID, sub.id); sub.reader == nil {
		return
	}
	m.byStart.Delete(sub)
	m.place.want(m.directRanges())
	sub.closed = true
	sub.Dismiss()
}

func (m *mux) enqueue(sub *subscription) {
	switch {
	case sub.reader == nil || sub.closed:
		return
	case sub.inBacklog:
	case sub.CatchingUp():
		m.behind.add(sub)
	default:
		m.backlog = append(m.backlog, sub)
	}
	sub.inBacklog = true
}

func dequeue(queue *[]*subscription) *subscription {
	sub := (*queue)[0]
	(*queue)[0], *queue, sub.inBacklog = nil, (*queue)[1:], false
	return sub
}

func (m *mux) wakeSubscription(sub *subscription) {
	m.wokenMu.Lock()
	defer m.wokenMu.Unlock()
	m.woken = append(m.woken, sub)
	m.wakeup.Raise()
}

func (m *mux) takeWoken() {
	m.wokenMu.Lock()
	woken := m.woken
	m.woken = nil
	m.wokenMu.Unlock()
	for _, sub := range woken {
		m.enqueue(sub)
	}
}

func (m *mux) round() {
	now := time.Now()
	if now.Sub(m.aliveAt) >= feedwire.KeepAlive-max(m.pace.period(), longestRound) {
		m.aliveAt = now
		m.room()
		*m.buf = wire.AppendFrame(*m.buf, 0, feedwire.OpKeepAlive, nil)
		m.byStart.Scan(m.returnCredit)
		// Each round costs the mux its place in the queue for permits, so in a long queue it would get none.
		m.catchUp()
	}
	due := m.dueSubscriptions()
	defer m.dismissStranded(due)
	// A sweep searches the blocks as a read does, so one subscription alone would only search them twice.
	if len(due) == 1 {
		m.step(due[0], now)
		return
	}
	m.sweep.Begin(m.server.source.Log)
	for _, sub := range due {
		sub.idle = sub.direct != nil && sub.direct.Skip(&m.sweep, sub.resolvable)
	}
	m.sweep.End()
	for _, sub := range due {
		if sub.idle {
			m.sendMessage(sub, feedwire.Message{Changes: m.room(), Resolved: sub.direct.Resolve(now)})
		} else {
			m.step(sub, now)
		}
	}
}

// dismissStranded ends a round.
func (m *mux) dismissStranded(due []*subscription) {
	for _, sub := range due {
		if !sub.closed && sub.direct != nil && sub.direct.Stranded() {
			m.remove(sub)
			m.refuse(sub.id, session.ErrStranded)
		}
	}
	clear(due)
}

// dueSubscriptions returns the subscriptions that take part in a round, in key order, each with what is available.
func (m *mux) dueSubscriptions() []*subscription {
	m.due = m.due[:0]
	m.byStart.Scan(func(sub *subscription) bool {
		if sub.inBacklog || sub.credit <= 0 {
			return true
		}
		if m.due = append(m.due, sub); sub.direct != nil {
			sub.resolvable = sub.direct.Available()
		}
		return true
	})
	return m.due
}
