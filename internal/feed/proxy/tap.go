package proxy

import (
	"bytes"
	"context"
	"sort"
	"sync"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/internal/fairshare"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
)

const (
	// leastCrowd is how many proxies must want the same stream before they share one. It ends when half of that are left.
	leastCrowd = 8
	// A tap keeps tapBytes of what it was sent, and readerBytes more for each reader. It takes no change of over half of tapBytes.
	tapBytes, readerBytes = 1 << 20, 16 << 10
	passageBytes          = 128
)

// crowds has the proxies' streams from other servers, by what they ask for.
type crowds struct {
	mu sync.Mutex
	of map[question]*crowd
}

type question struct {
	server, start, end string
	resolvedEvery      uint32
}

// crowd is the proxies that ask one question. tap is nil while they are few.
type crowd struct {
	question
	size int
	tap  *tap
	// payer is the account of the proxy for which the first tap began.
	payer fairshare.Account
}

func (h *Hub) enterCrowd(server string, request *quarryv1.SubscribeRequest) *crowd {
	q := question{server, string(request.GetRange().GetStart()), string(request.GetRange().GetEnd()), request.GetResolvedEveryMillis()}
	h.crowds.mu.Lock()
	defer h.crowds.mu.Unlock()
	if h.crowds.of[q] == nil {
		h.crowds.of[q] = &crowd{question: q}
	}
	h.crowds.of[q].size++
	return h.crowds.of[q]
}

func (h *Hub) leaveCrowd(c *crowd) {
	h.crowds.mu.Lock()
	defer h.crowds.mu.Unlock()
	if c.size--; c.size == 0 {
		delete(h.crowds.of, c.question)
	}
	if c.size <= leastCrowd/2 && c.tap != nil {
		c.tap.close()
		c.tap = nil
		c.payer.Release(2 * tapBytes)
	}
}

// tapFor returns a crowd's tap, or nil. If it should have one and has none that runs, one begins at after.
func (h *Hub) tapFor(c *crowd, request *quarryv1.SubscribeRequest, after region.Timestamp) *tap {
	h.crowds.mu.Lock()
	defer h.crowds.mu.Unlock()
	if c.tap == nil {
		c.payer = h.sessions.Memory.Of(fairshare.Claimant(request.GetClaimant()))
	}
	if c.tap == nil && c.size >= leastCrowd && c.payer.TryAcquire(2*tapBytes) || c.tap != nil && c.tap.isOverFor(after) {
		c.tap.close()
		shared := proto.CloneOf(request)
		shared.After, shared.Label, shared.Contents, shared.ContentsFrom, shared.PreviousOf = uint64(after), "", false, nil, nil
		shared.Claimant = 0 // One reader's share must not end it for the others.
		c.tap = newTap(after, func(arrived func(bool)) merge.Stream {
			return h.peers.Stream(context.Background(), c.server, shared, arrived)
		})
	}
	return c.tap
}

// tap is one stream from another server, which many proxies read. It takes in whatever comes, and keeps the newest of that, so
// no reader holds up another. One that needs what it lacks has a stream of its own until it has caught up.
type tap struct {
	mu     sync.RWMutex
	stream merge.Stream
	parts  feedwire.Parts
	// passages are numbered from first. They have every change later than base that has come.
	passages                []passage
	first, bytes, readers   int
	base, resolved, ceiling region.Timestamp
	// advanced says that resolved has risen, and inParts that a change has begun to come.
	accepted, advanced, inParts bool
	// err is for readers that have had all the passages. A tap that began before needs would end in the same way.
	err   error
	needs region.Timestamp
}

// passage is a message of whole changes. It never changes.
type passage struct {
	feedwire.Message
	// oldest is of its changes, and ceiling is the newest timestamp in it or before it, resolved ones included.
	oldest, ceiling region.Timestamp
}

func newTap(after region.Timestamp, open func(arrived func(pressing bool)) merge.Stream) *tap {
	t := &tap{base: after, resolved: after, ceiling: after}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stream = open(t.pull)
	return t
}

func (t *tap) pull(bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.err == nil {
		if m, some := t.stream.Read(); some {
			t.take(m)
		} else if _, err := t.stream.State(); err == nil {
			return
		} else if refusal.Retryable(err) {
			t.end(err, 0)
		} else {
			// What has expired may be nothing that a reader needs.
			t.end(merge.ErrAgain, t.resolved+1)
		}
	}
}

// take is for a caller that holds mu, as is end.
func (t *tap) take(m feedwire.Message) {
	if t.accepted = true; m.Part && !t.inParts && feedwire.ChangeBytes(m.Changes) > tapBytes/2 {
		t.end(merge.ErrAgain, feedwire.TimestampOf(m.Changes))
		return
	}
	whole := t.parts.Join(m.Changes, m.Part)
	if t.inParts = m.Part; len(whole) == 0 && m.Resolved == 0 {
		return
	}
	p := passage{Message: feedwire.Message{Changes: bytes.Clone(whole), Resolved: m.Resolved}, oldest: changelog.Never}
	for change := range feedwire.Each(whole) {
		ts := feedwire.TimestampOf(change)
		p.oldest, t.ceiling = min(p.oldest, ts), max(t.ceiling, ts)
	}
	if m.Resolved != 0 {
		t.resolved, t.ceiling, t.advanced = m.Resolved, max(t.ceiling, m.Resolved), true
	}
	p.ceiling = t.ceiling
	t.passages, t.bytes = append(t.passages, p), t.bytes+cap(p.Changes)+passageBytes
	for t.bytes > tapBytes+t.readers*readerBytes {
		t.base, t.bytes = t.passages[0].ceiling, t.bytes-cap(t.passages[0].Changes)-passageBytes
		t.passages[0], t.passages, t.first = passage{}, t.passages[1:], t.first+1
	}
}

func (t *tap) end(err error, needs region.Timestamp) {
	if t.err == nil {
		t.stream.Close()
		t.err, t.needs = err, needs
	}
}

// close frees what the tap has, which readers that stall would otherwise keep. t may be nil.
func (t *tap) close() {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.end(merge.ErrAgain, 0)
	t.first, t.passages, t.parts = t.first+len(t.passages), nil, feedwire.Parts{}
}

func (t *tap) isOverFor(after region.Timestamp) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.err != nil && after >= t.needs
}

// start returns the first passage for a reader, if the tap has all that is later than after, and would not keep it waiting for what is
// not. Any tap that has come past cutoff is up to date. t may be nil.
func (t *tap) start(after, cutoff region.Timestamp) (number int, ok bool) {
	if t == nil {
		return 0, false
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	ok = t.err == nil && t.base <= after && (after <= t.resolved || t.advanced && t.resolved >= cutoff)
	return t.first + sort.Search(len(t.passages), func(i int) bool { return t.passages[i].ceiling > after }), ok
}

func (t *tap) addReaders(n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.readers += n
}

// at returns a passage, or else what a reader that needs it should be told.
func (t *tap) at(number int) (p passage, found, accepted bool, err error) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	switch i := number - t.first; {
	case i < 0:
		return p, false, true, merge.ErrAgain
	case i < len(t.passages):
		return t.passages[i], true, true, nil
	default:
		return p, false, t.accepted, t.err
	}
}

// tapReader is one proxy's inflow from a tap. It holds only a position, so one that stalls keeps no memory.
type tapReader struct {
	tap            *tap
	after          region.Timestamp
	number, offset int
}

func (r *tapReader) peek() (feedwire.Message, bool) {
	p, found, _, _ := r.tap.at(r.number)
	if !found {
		return p.Message, false
	}
	if all := p.Changes; p.oldest <= r.after {
		p.Changes = nil
		for change := range feedwire.Each(all) {
			if feedwire.TimestampOf(change) > r.after {
				p.Changes = append(p.Changes, change...)
			}
		}
	}
	p.Changes = p.Changes[r.offset:]
	return p.Message, true
}

func (r *tapReader) pass(bytes int, all bool) {
	if r.offset += bytes; all {
		r.number, r.offset = r.number+1, 0
	}
}

func (r *tapReader) State() (bool, error) {
	_, _, accepted, err := r.tap.at(r.number)
	return accepted, err
}

func (r *tapReader) Close() { r.tap.addReaders(-1) }
