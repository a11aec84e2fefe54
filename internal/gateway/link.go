package gateway

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/fairshare"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/hops"
	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/serving/framedserver"
)

const (
	// linkBytes is how much a replica may leave unanswered of lookups, of long batches, and of other
	// writes. Past half of it, stores that have over lightBytes there are refused.
	linkBytes, lightBytes = 16 << 20, 64 << 10
	requestBytes          = framedserver.WriteOverhead
	// slowAnswer is the longest that requests wait for the answer to the link's last message. That may have held
	// only the reports of a store that must wait its turn, which is no reason for others to.
	slowAnswer = 8 * time.Millisecond
	// They wait for patiencePerGateway times the replica's gateways, which then send it 4,000 messages a second between them
	// before any has to wait for an answer. See journal/requests/no-turns.md.
	patiencePerGateway = 250 * time.Microsecond
	// fullMessage requests would gain little from sharing a packet with more, and so wait for no answer.
	fullMessage = 16
)

var (
	errOverShare       = refusal.Overloaded.Because("this store sends reports faster than its share of the gateway can carry them")
	errOverHolderShare = refusal.Overloaded.Because("this certificate's clients have their share of the gateway's requests unanswered")
)

// link is a connection to a replica that all clients share. The requests that come while a message is unanswered
// leave together: with its answer, when the link's patience ends, or once they fill a message.
type link struct {
	conn *framed.Conn
	// afterSweep calls write, and overdue gives up waiting.
	afterSweep, overdue *poll.Timer
	// patience is a time.Duration.
	patience atomic.Int64
	// answered and aside belong to conn's reader, and hold those who have been given answers that arrived together.
	// The first have a caller that does nothing until then. The others are written by another goroutine, so that the loop
	// goes on reading reports: writing takes twice as long, and every store pings once its reports are late.
	answered, aside []framedserver.Replier
	// turns has the other links to the same replica, for lookups. paired says that keepReads has been started.
	turns  *turns
	paired bool

	// The counts are of what the replica has not answered: on conn, in long batches, and by store.
	mu           sync.Mutex
	shared, long int
	stores       map[uint64]int
	// Lookups are counted apart, so that they cannot shut out writes.
	lookups, lookupBytes int
	// holders has each one's part of shared, other than reports, and of the lookups.
	holders map[holding]int
	// queued is the number of the last message with a request in it, and awaited that of the unanswered one, or 0.
	queued, awaited uint64
	// unsent counts the requests that wait.
	unsent int
}

type holding struct {
	holder  fairshare.Claimant
	lookups bool
}

func (r *request) holding() holding { return holding{r.holder, r.op == wire.OpLookup} }

// request is a client's request on its way.
type request struct {
	// link counts it, and carries it unless it has a window.
	link    *link
	window  *window
	session *session
	holder  fairshare.Claimant
	to      framedserver.Replier
	op      wire.Op
	ticket  framedserver.Ticket
	// message is the number of the one that it went in, on the link.
	message uint64
	length  int
	// store is who a batch of reports is charged to, and cluster the one that it is for.
	store, cluster uint64
	// hangUp ends the connection of a long one.
	hangUp context.CancelFunc
	// trip is nil unless its client asked for stamps.
	trip *hops.Trip
}

func (r *request) Trip() *hops.Trip { return r.trip }

// isLong reports whether a request would hold up those behind it on a shared connection.
func isLong(length int) bool { return length > wire.WholeBatchBytes }

// admit counts a request as unanswered, unless the replica owes too much, or too much to its store or holder.
func (l *link) admit(r *request) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	waiting, own := l.shared+r.length+requestBytes, 0
	if r.op == wire.OpLookup {
		waiting = max(l.lookupBytes+r.length, (l.lookups+1)*requestBytes)
	} else if isLong(r.length) {
		// One can be as long as the limit, and would otherwise need the link to itself.
		waiting = l.long
	}
	if r.op == wire.OpReport {
		own = l.stores[r.store]
	}
	switch {
	case own > framedserver.StoreBytes:
		return errOverShare
	case waiting > linkBytes, waiting > linkBytes/2 && own > lightBytes:
		return refusal.Overloaded.Because("%s has yet to answer too many requests from this gateway", l.conn.Target)
	case r.op != wire.OpReport && !r.holder.MayHold(int64(l.holders[r.holding()]), int64(linkBytes-waiting)):
		return errOverHolderShare
	}
	l.count(r, 1)
	return nil
}

func (l *link) count(r *request, sign int) {
	bytes := sign * (r.length + requestBytes)
	if r.op == wire.OpReport {
		addTo(&l.stores, r.store, bytes)
	} else {
		addTo(&l.holders, r.holding(), bytes)
	}
	switch {
	case r.op == wire.OpLookup:
		l.lookups, l.lookupBytes = l.lookups+sign, l.lookupBytes+sign*r.length
	case isLong(r.length):
		l.long += bytes
	default:
		l.shared += bytes
	}
}

func dialLink(ctx context.Context, address string, config Config) *link {
	return dialTarget(ctx, framed.Target{Address: address}, config)
}

func dialTarget(ctx context.Context, to framed.Target, config Config) *link {
	l := new(link)
	l.turns = newTurns(l)
	l.patience.Store(int64(slowAnswer))
	l.afterSweep, l.overdue = poll.Main.NewTimer(l.write), poll.Main.NewTimer(func() {
		l.mu.Lock()
		l.awaited = 0
		l.mu.Unlock()
		l.write()
	})
	// The greeting's answer can come before Dial has returned.
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conn = framed.Dial(ctx, to, framed.Options{TLS: config.TLS, AfterAnswers: l.flush})
	return l
}

// patienceOf returns the patience of a link to the replica at address, which lists these gateways. One address on the
// loopback of another machine than the replica's can stand for any number of them.
func patienceOf(address string, gateways []string) time.Duration {
	if len(gateways) == 0 || !isLoopback(address) && slices.ContainsFunc(gateways, isLoopback) {
		return slowAnswer
	}
	return min(time.Duration(len(gateways))*patiencePerGateway, slowAnswer)
}

func isLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address) // Both kinds of address have been checked.
	return security.IsLoopback(host)
}

// send has a request go in the link's next message. A store's round trip causes none, and its answer, which
// comes at once, does not count as that message's.
func (l *link) send(r *request, body []byte) {
	l.mu.Lock()
	message, err := l.conn.Queue(r.op, body, r)
	if r.op != wire.OpTrip {
		r.message, l.queued, l.unsent = message, message, l.unsent+1
	}
	due := l.mayWrite()
	l.mu.Unlock()
	if err != nil {
		r.Answered(l.conn, nil, err)
	} else if due {
		l.afterSweep.AfterSweep()
	}
}

func (l *link) mayWrite() bool { return l.awaited == 0 || l.unsent >= fullMessage }

// write sends the requests that wait, if it may.
func (l *link) write() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.mayWrite() || l.queued <= l.conn.Written() {
		return
	}
	l.awaited, l.unsent = l.queued, 0
	l.conn.Flush()
	l.overdue.Set(time.Duration(l.patience.Load()))
}

func (r *request) Answered(from *framed.Conn, body []byte, err error) {
	l := r.link
	l.mu.Lock()
	l.count(r, -1)
	if r.window != nil {
		l.mu.Unlock()
		l = r.window.link
		l.mu.Lock()
	}
	if l.awaited != 0 && r.message >= l.awaited {
		l.awaited = 0
		l.overdue.Stop()
	}
	l.mu.Unlock()
	if from != l.conn && (refusal.Retryable(err) && !errors.Is(err, refusal.Overloaded) || errors.Is(err, refusal.WrongCluster)) {
		r.session.astray.Store(true)
	}
	r.finish(body, err)
	if r.op == wire.OpReport {
		r.session.reports.answered()
	}
	if r.op == wire.OpLookup {
		sendAll(r.link.turns.answered(r))
	}
	if r.hangUp != nil {
		r.hangUp()
	}
	switch {
	case from != l.conn || err != nil && l.conn.Err() != nil:
		// The connection's own error comes on any goroutine.
		r.to.Flush()
	case r.op == wire.OpReport || r.op == wire.OpStatus || r.op == wire.OpTrip:
		l.aside = append(l.aside, r.to)
	default:
		l.answered = append(l.answered, r.to)
	}
}

func (l *link) flush() {
	l.write()
	if len(l.aside) > 0 {
		go framedserver.FlushAll(slices.Compact(l.aside))
		l.aside = make([]framedserver.Replier, 0, len(l.aside))
	}
	framedserver.FlushAll(slices.Compact(l.answered))
	clear(l.answered)
	l.answered = l.answered[:0]
}

// finish gives the client its answer, and pauses one whose reports were refused for overload.
func (r *request) finish(body []byte, err error) {
	if err != nil && r.op == wire.OpReport && errors.Is(err, refusal.Overloaded) {
		r.session.conn.Refused(r.store, r.length)
	}
	if r.trip != nil && err == nil {
		r.ticket.Stamps.Far = r.trip.Near
	}
	r.to.Reply(r.ticket, body, err)
	r.session.open.Add(-1)
}

// announce tells the replica where clients reach this gateway, and returns its status. It travels
// with the clients' requests, so a replica lists only the gateways that can carry them.
func (l *link) announce(address string) (*quarryv1.StatusResponse, error) {
	body, err := l.conn.Call(wire.OpGateway, []byte(address))
	if err != nil {
		return nil, err
	}
	status := new(quarryv1.StatusResponse)
	return status, proto.Unmarshal(body, status)
}
