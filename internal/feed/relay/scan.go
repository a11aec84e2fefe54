package relay

import (
	"context"
	"io"
	"time"

	"google.golang.org/grpc"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/wake"
)

// path is the way that a store's scans take: the relay that carries its events, or else none.
type path struct {
	via *link
	// inUse ends when the store leaves a path that has failed.
	inUse context.Context
	end   context.CancelFunc
}

// setPath sends the store's later scans another way. Those under way follow only if theirs has failed.
func (m *Mesh) setPath(store uint64, via *link, failed bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	old := m.pathLocked(store)
	switch {
	case old.via == via:
	case failed:
		old.end()
		delete(m.paths, store)
		m.pathLocked(store).via = via
	default:
		m.paths[store] = &path{via: via, inUse: old.inUse, end: old.end}
	}
}

func (m *Mesh) pathLocked(store uint64) *path {
	if m.paths[store] == nil {
		inUse, end := context.WithCancel(context.Background())
		m.paths[store] = &path{inUse: inUse, end: end}
	}
	return m.paths[store]
}

// Scan goes straight to the store, which costs a third as much as a relay. Failing that it takes the path
// of the store's events, and then any other. It starts again if the events' path fails them.
func (m *Mesh) Scan(ctx context.Context, store uint64, request []byte, receive storewire.Receive) ([]byte, error) {
	for {
		m.mu.Lock()
		p := m.pathLocked(store)
		m.mu.Unlock()
		answer, err := m.scanOn(ctx, p, store, request, receive)
		if err == nil || ctx.Err() != nil || p.inUse.Err() == nil {
			return answer, err
		}
	}
}

func (m *Mesh) scanOn(ctx context.Context, p *path, store uint64, request []byte, receive storewire.Receive) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(p.inUse, cancel)()
	if p.via == nil {
		return m.config.Stores.Scan(ctx, store, request, receive)
	}
	if err := p.via.awaitFilter(ctx); err != nil {
		return nil, err
	}
	mayDetour := p.via.scans != nil && !m.detours()
	if mayDetour {
		if answer, err := m.config.Stores.TryScan(ctx, store, request, receive); err == nil {
			return answer, nil
		}
	}
	answer, err := m.scanThrough(ctx, p.via, store, request, receive)
	if err == nil {
		if mayDetour {
			m.detouredFor.Store(store)
			m.detourUntil.Store(int64(m.Clock.Now() + detourTime))
		}
		return answer, nil
	}
	// A relay may keep a store's stream, and yet be unable to open another connection to it.
	for _, other := range m.members.Load().ranked(store) {
		if other != p.via && !other.quiet.Load() && ctx.Err() == nil {
			if answer, err := m.scanThrough(ctx, other, store, request, receive); err == nil {
				return answer, nil
			}
		}
	}
	return nil, err
}

func (m *Mesh) detours() bool { return m.Clock.Now() < time.Duration(m.detourUntil.Load()) }

// endDetours sends scans straight to the stores again once the one that caused a detour answers that way. It
// may only have been slow for a moment, and a detour triples the cost of scans just when cores are short.
func (m *Mesh) endDetours(ctx context.Context) {
	for nothing := storewire.AppendScan(nil, new(storewire.Scan)); wake.Sleep(ctx, m.config.Timeouts.Detour); {
		if !m.detours() {
			continue
		}
		if _, err := m.config.Stores.TryScan(ctx, m.detouredFor.Load(), nothing, storewire.ReceiveAll); err == nil {
			m.detourUntil.Store(0)
		}
	}
}

func (m *Mesh) scanThrough(ctx context.Context, relay *link, store uint64, request []byte, receive storewire.Receive) ([]byte, error) {
	if relay.scans == nil {
		return m.config.Stores.Scan(ctx, store, request, receive)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	call, err := relay.scans.RelayScan(ctx, &quarryv1.RelayScanRequest{Store: store, Request: request})
	if err != nil {
		return nil, refusal.From(err)
	}
	first, err := call.Recv()
	if err != nil {
		return nil, refusal.From(err)
	}
	return receive(ctx, len(first.GetAnswer())+int(first.GetBytesLeft()), &parts{call: call, unread: first.GetAnswer()})
}

// parts reads a relayed answer. The relay sends more only as it is read.
type parts struct {
	call   grpc.ServerStreamingClient[quarryv1.RelayScanResponse]
	unread []byte
}

func (p *parts) Read(to []byte) (int, error) {
	for len(p.unread) == 0 {
		next, err := p.call.Recv()
		if err != nil {
			return 0, refusal.From(err)
		}
		p.unread = next.GetAnswer()
	}
	n := copy(to, p.unread)
	p.unread = p.unread[n:]
	return n, nil
}

// RelayScan implements quarryv1.FeedRelayServiceServer. It holds one part of the answer at a time.
func (m *Mesh) RelayScan(request *quarryv1.RelayScanRequest, call grpc.ServerStreamingServer[quarryv1.RelayScanResponse]) error {
	ctx, end := context.WithCancel(call.Context())
	defer end()
	_, err := m.config.Stores.Scan(ctx, request.GetStore(), request.GetRequest(), func(ctx context.Context, left int, body io.Reader) ([]byte, error) {
		for left > 0 {
			part, err := storewire.ReceiveAll(ctx, min(left, storewire.PartBytes), body)
			if left -= len(part); err == nil {
				err = call.Send(&quarryv1.RelayScanResponse{Answer: part, BytesLeft: uint32(left)})
			}
			if err != nil {
				end() // Were the scan made again, the parts of two answers would be joined.
				return nil, err
			}
		}
		return nil, nil
	})
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return refusal.Unavailable.Because("the answer of store %d broke off", request.GetStore())
	default:
		return refusal.From(err)
	}
}
