package accept

import (
	"container/list"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"quarry.example/quarry/internal/fairshare"
)

const (
	// DefaultLobbyBytes holds about 6,000 ordinary handshakes.
	DefaultLobbyBytes = 256 << 20
	// waitingBytes is about what a connection takes before it has sent anything.
	waitingBytes = 32 << 10
	// heavyBytes is more than a caller with a long chain of certificates comes to.
	heavyBytes = 96 << 10
	// maxHelloBytes is the most that a caller may send before it has shown a role. Each byte takes
	// helloByteCost of memory, in TLS's buffers.
	maxHelloBytes, helloByteCost = 64 << 10, 4
)

var errLongHello = fmt.Errorf("the caller sent over %d KiB without showing a certificate that has a role", maxHelloBytes>>10)

// Lobby bounds the connections that nothing else answers for: those whose caller has yet to show a
// role, or to finish a request's header. When it is full it closes those that have sent unusually
// much, and then those that have waited longest. So callers that stall cannot shut out one that does not.
type Lobby struct {
	// Bytes is the memory that those who wait may take.
	Bytes int
	// Descriptors, if set, is how many connections the ports may have open. Those who wait can always
	// have an eighth, and give way before the admitted have taken the rest.
	Descriptors int

	mu           sync.Mutex
	light, heavy list.List
	bytes, open  int
	// keptBack is what a Listener last asked to have kept back.
	keptBack int
	// held counts the connections that TryAdmit has let in for each holder.
	held map[fairshare.Claimant]int
}

// Account is what one connection has taken of a Lobby.
type Account struct {
	lobby *Lobby
	conn  io.Closer
	// keepBack is its Listener's.
	keepBack func() int
	// claimant is the caller, once it is known.
	claimant fairshare.Claimant
	// admitted spares the reads of a connection outside the lobby its lock, which guards the rest.
	admitted atomic.Bool

	in              *list.List
	place           *list.Element
	bytes, byteCost int
	greeted, closed bool
	// counted says that it is among those that its claimant holds.
	counted bool
}

type accountKey struct{}

// AccountOf returns the account of the connection that a Handler was given ctx for.
func AccountOf(ctx context.Context) *Account { return ctx.Value(accountKey{}).(*Account) }

func (l *Lobby) enter(conn io.Closer) *Account {
	a := &Account{lobby: l, conn: conn, bytes: waitingBytes, byteCost: helloByteCost}
	a.change(func() { l.open++ })
	return a
}

// Admit takes the connection out of the lobby. Its handler must bound it from then on.
func (a *Account) Admit() { a.change(func() { a.admitted.Store(true) }) }

// TryAdmit is Admit, unless the Listener keeps descriptors back and has none to give to this holder. It reports whether
// the connection has been admitted, now or before. No more than half are ever kept back.
func (a *Account) TryAdmit() bool {
	l := a.lobby
	if a.keepBack == nil || l.Descriptors == 0 {
		a.Admit()
	} else if !a.admitted.Load() {
		keptBack := min(a.keepBack(), l.Descriptors/2)
		a.change(func() {
			l.keptBack = keptBack
			free := l.Descriptors - l.share() - keptBack - (l.open - l.waiting())
			if a.claimant.MayHold(int64(l.held[a.claimant]+1), int64(free-1)) {
				a.admitted.Store(true)
				a.count(!a.closed)
			}
		})
	}
	return a.admitted.Load()
}

// count adds the connection to those that its holder has, or takes it from them.
func (a *Account) count(counted bool) {
	l := a.lobby
	if l.held == nil {
		l.held = map[fairshare.Claimant]int{}
	}
	if counted && !a.counted {
		l.held[a.claimant]++
	} else if a.counted && !counted {
		if l.held[a.claimant]--; l.held[a.claimant] == 0 {
			delete(l.held, a.claimant)
		}
	}
	a.counted = counted
}

// Recall undoes Admit.
func (a *Account) Recall() { a.change(func() { a.admitted.Store(false) }) }

// Await has the connection wait anew, for a request of which each byte takes byteCost of memory.
// The handler must limit its length.
func (a *Account) Await(byteCost int) {
	a.change(func() {
		a.unseat()
		a.admitted.Store(false)
		a.bytes, a.byteCost, a.greeted = waitingBytes, byteCost, true
	})
}

func (a *Account) read(bytes int) (err error) {
	if a.admitted.Load() {
		return nil
	}
	a.change(func() {
		a.bytes += bytes * a.byteCost
		if a.in != nil {
			a.lobby.bytes += bytes * a.byteCost
		}
		if !a.greeted && a.bytes > waitingBytes+maxHelloBytes*helloByteCost {
			err = errLongHello
		}
	})
	return err
}

func (a *Account) leave() { a.change(a.close) }

// change calls apply under the lock, and then makes room.
func (a *Account) change(apply func()) {
	l := a.lobby
	l.mu.Lock()
	apply()
	a.seat()
	var evicted []*Account
	for l.full() {
		from := &l.heavy
		if from.Len() == 0 {
			from = &l.light
		}
		first := from.Front().Value.(*Account)
		first.close()
		evicted = append(evicted, first)
	}
	l.mu.Unlock()
	for _, account := range evicted {
		_ = account.conn.Close()
		crowding.warn("closed a connection, since too many have yet to show a certificate or to finish a request's header")
	}
}

func (l *Lobby) share() int   { return l.Descriptors / 8 }
func (l *Lobby) waiting() int { return l.light.Len() + l.heavy.Len() }

func (l *Lobby) full() bool {
	share := l.share()
	return l.bytes > l.Bytes || share > 0 && l.open > l.Descriptors-share-l.keptBack && l.waiting() > share
}

// seat puts the account in the list where it now belongs, if any.
func (a *Account) seat() {
	to := &a.lobby.light
	if a.bytes > heavyBytes {
		to = &a.lobby.heavy
	}
	switch {
	case a.closed || a.admitted.Load():
		a.unseat()
	case a.in != to:
		a.unseat()
		a.in, a.place = to, to.PushBack(a)
		a.lobby.bytes += a.bytes
	}
}

func (a *Account) unseat() {
	if a.in != nil {
		a.in.Remove(a.place)
		a.in = nil
		a.lobby.bytes -= a.bytes
	}
}

func (a *Account) close() {
	if !a.closed {
		a.unseat()
		a.count(false)
		a.closed = true
		a.lobby.open--
	}
}
