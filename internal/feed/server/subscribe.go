package server

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

const (
	// maxSubscribers is the most that one server takes.
	maxSubscribers = 20_000
	maxLabelBytes  = 256
)

// buffers are borrowed for one flush, so that a few warm ones serve thousands of subscribers.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// sendFunc sends a batch. The frame is feedwire.HeaderBytes of room for the transport, then
// the changes.
type sendFunc func(frame []byte, resolved region.Timestamp) error

// subscriber is a session, and when to send what it produces.
type subscriber struct {
	*session
	label, address string
	resolvedEvery  time.Duration
	send           sendFunc
	pace           pacer

	lastSent, lastResolved time.Time
	// told is the last resolved timestamp sent, or what the subscriber knew already.
	told region.Timestamp
	// sentThrough is the floor as of the last flush, told or not.
	sentThrough atomic.Uint64
	// sendingSince is when the send in progress began, in Unix nanoseconds, or 0.
	sendingSince atomic.Int64
}

// admit checks a request and makes its subscriber, which the caller must dismiss.
func (s *Server) admit(ctx context.Context, request *quarryv1.SubscribeRequest, address string, send sendFunc) (*subscriber, error) {
	keys, after := wire.RangeFromProto(request.GetRange()), region.Timestamp(request.GetAfter())
	if err := keys.Validate(); err != nil {
		return nil, refusal.Invalid.If(err)
	}
	if n := len(request.GetLabel()); n > maxLabelBytes {
		return nil, refusal.Invalid.Because("a label of %d bytes is past the limit of %d", n, maxLabelBytes)
	}
	if id := request.GetClusterId(); id != 0 && id != s.cluster.ClusterID() {
		return nil, refusal.WrongCluster.Because("the feed server at %s belongs to cluster %d, not %d", s.Address(), s.cluster.ClusterID(), id)
	}
	var err error
	if after == 0 {
		if after, err = s.cluster.Timestamp(ctx); err != nil {
			return nil, refusal.From(err)
		}
	}
	if point := region.Timestamp(s.retention.Load()); after < point {
		return nil, refusal.Expired.Because("timestamp %d (%s) is before the retention point, %d (%s)",
			after, after.Time().UTC().Format(time.RFC3339), point, point.Time().UTC().Format(time.RFC3339))
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.subscribers) >= maxSubscribers {
		return nil, refusal.Overloaded.Because("this feed server has its limit of %d subscribers", maxSubscribers)
	}
	sub := &subscriber{
		session: s.newSession(keys, after), label: request.GetLabel(), address: address, send: send,
		resolvedEvery: time.Duration(request.GetResolvedEveryMillis()) * time.Millisecond, pace: pacer{moment: rand.Float64()},
	}
	if request.GetContents() {
		sub.contents = &contents{left: keys}
		if from := request.GetContentsFrom(); bytes.Compare(from, keys.Start) > 0 {
			sub.contents.left.Start = from
		}
	} else {
		sub.told = after
	}
	sub.sentThrough.Store(uint64(after))
	s.subscribers[sub] = struct{}{}
	s.subscriberCount.Add(1)
	return sub, nil
}

func (s *Server) dismiss(sub *subscriber) {
	sub.close()
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.subscribers, sub)
	s.subscriberCount.Add(-1)
}

// serve flushes until ctx ends or something fails.
func (s *subscriber) serve(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-ctx.Done():
			return refusal.Unavailable.Because("the feed server is stopping")
		}
		s.pace.adjust(s.server.subscriberCount.Load())
		for more := true; more && ctx.Err() == nil; {
			var err error
			if more, err = s.flush(ctx); err != nil && ctx.Err() == nil {
				return err
			}
		}
		timer.Reset(s.pace.wait(time.Now()))
	}
}

func (s *subscriber) flush(ctx context.Context) (more bool, err error) {
	borrowed := buffers.Get().(*[]byte)
	defer func() {
		*borrowed = spoil.Slice(*borrowed)
		buffers.Put(borrowed)
	}()
	buf, progress, err := s.next(ctx, append(*borrowed, make([]byte, feedwire.HeaderBytes)...))
	if *borrowed = buf; err != nil {
		return false, err
	}
	now := time.Now()
	var resolved region.Timestamp
	if s.contents == nil && s.floor > s.told && now.Sub(s.lastResolved) >= s.resolvedEvery {
		resolved, s.told, s.lastResolved = s.floor, s.floor, now
	}
	defer s.sentThrough.Store(uint64(s.floor))
	if len(buf) == feedwire.HeaderBytes && resolved == 0 && now.Sub(s.lastSent) < feedwire.KeepAlive-s.pace.period() {
		return progress.more, nil
	}
	s.lastSent = now
	s.server.sentBytes.Add(uint64(len(buf) - feedwire.HeaderBytes))
	s.sendingSince.Store(now.UnixNano())
	defer s.sendingSince.Store(0)
	return progress.more, sendInPieces(buf, resolved, s.send)
}

// sendInPieces keeps messages small, so that thousands of receivers can keep their buffers. Each
// piece's room is the end of the piece before it.
func sendInPieces(frame []byte, resolved region.Timestamp, send sendFunc) error {
	const pieceBytes = flushBytes + flushBytes/2
	for {
		n := feedwire.Prefix(frame[feedwire.HeaderBytes:], pieceBytes)
		if feedwire.HeaderBytes+n == len(frame) {
			return send(frame, resolved)
		}
		if err := send(frame[:feedwire.HeaderBytes+n], 0); err != nil {
			return err
		}
		frame = frame[n:]
	}
}
