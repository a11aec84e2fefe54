package proxy

import (
	"cmp"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/session"
)

// remoteBytes is what may wait in a proxy's own stream from another server. Those that read fast share 32 MiB more.
const remoteBytes = feedwire.InitialCredit + feedwire.Overdraft

// errSlowLink is only for a request that is unless_history, since that says that another server is sound.
var errSlowLink = refusal.Unavailable.Because("the link from that feed server is slow")

// remoteStream reads keys that another server captures, and fits them to the room that the proxy has.
type remoteStream struct {
	inflow
	proxy    *Proxy
	request  *quarryv1.SubscribeRequest
	crowd    *crowd
	charged  int64
	resolved region.Timestamp
	// owed is what is left of a change that is being given in parts.
	owed int
	// mayShare says that the crowd's tap has all that follows the last resolved timestamp.
	mayShare bool
}

// inflow is a tapReader or an ownStream.
type inflow interface {
	// peek returns what is left of the next message, and pass takes some or all of that.
	peek() (feedwire.Message, bool)
	pass(bytes int, all bool)
	State() (accepted bool, err error)
	Close()
}

func (p *Proxy) openRemote(server string, request *quarryv1.SubscribeRequest) merge.Stream {
	h, after := p.hub, region.Timestamp(request.GetAfter())
	if request.GetUnlessHistory() && h.source.Mesh.PassesOver(server) {
		return refused{errSlowLink}
	}
	if p.isSilent(server) {
		return refused{merge.ErrSilent}
	}
	request.ClusterId = h.source.Cluster.ClusterID()
	r := &remoteStream{proxy: p, request: request, crowd: h.enterCrowd(server, request), charged: remoteBytes, resolved: after}
	shared := r.findTap(after)
	if request.GetContents() {
		shared = nil
	} else if shared != nil {
		r.charged = readerBytes
	}
	switch {
	case !p.memory.TryAcquire(r.charged):
		h.leaveCrowd(r.crowd)
		return p.refused(session.ErrFull)
	case shared != nil:
		shared.tap.addReaders(1)
		r.inflow = shared
	default:
		r.inflow = &ownStream{Stream: p.call(server, request)}
	}
	h.PassedOn.Add(1)
	return r
}

// isSilent reports whether a new stream need not wait to find that out. A short stall makes a server quiet too, so that moves no
// stream. But it is enough if one has just broken, or if one that had been open would have by now.
func (p *Proxy) isSilent(server string) bool {
	source := p.hub.source
	if time.Since(p.lostAt) < source.Timeouts.Failure {
		return source.Mesh.Quiet(server, 0)
	}
	return source.Mesh.Quiet(server, source.Timeouts.Stranded)
}

func (r *remoteStream) findTap(after region.Timestamp) *tapReader {
	h := r.proxy.hub
	t := h.tapFor(r.crowd, r.request, after)
	if number, ok := t.start(after, h.source.View().Cutoff); ok {
		return &tapReader{tap: t, after: after, number: number}
	}
	return nil
}

func (r *remoteStream) Read() (m feedwire.Message, some bool) {
	for m.Changes = r.proxy.room; !r.mayShare; {
		next, found := r.peek()
		if !found {
			break
		}
		data, room := next.Changes, cap(m.Changes)-len(m.Changes)
		if some = true; r.owed > 0 || next.Part || len(data) > room {
			return r.cut(m, data), true
		}
		r.pass(len(data), true)
		m.Changes, m.Resolved = append(m.Changes, data...), max(m.Resolved, next.Resolved)
		r.resolved = max(r.resolved, m.Resolved)
		// Nothing may follow the resolved timestamp that ends the contents.
		if _, own := r.inflow.(*ownStream); own && m.Resolved != 0 {
			r.mayShare = r.findTap(m.Resolved) != nil
			break
		}
	}
	return m, some
}

// cut adds to m the whole changes of data that fit. If there are none and the message is empty, it gets a part of the first.
func (r *remoteStream) cut(m feedwire.Message, data []byte) feedwire.Message {
	taken, most := 0, min(len(data), cap(m.Changes)-len(m.Changes))
	for size := feedwire.ChangeBytes(data); r.owed == 0 && size > 0 && taken+size <= most; size = feedwire.ChangeBytes(data[taken:]) {
		taken += size
	}
	if taken == 0 && !r.proxy.joining && len(m.Changes) == 0 && m.Resolved == 0 {
		r.owed = cmp.Or(r.owed, feedwire.ChangeBytes(data))
		taken = min(most, r.owed)
		r.owed -= taken
	}
	r.pass(taken, false)
	m.Changes, m.Part = append(m.Changes, data[:taken]...), r.owed > 0
	return m
}

func (r *remoteStream) State() (bool, error) {
	switch h := r.proxy.hub; {
	case r.mayShare:
		return true, merge.ErrAgain
	case !h.source.Mesh.PassesOver(r.crowd.server):
	case r.request.GetUnlessHistory():
		return false, errSlowLink
	case r.resolved < h.source.View().Cutoff:
		r.proxy.unserved(wire.RangeFromProto(r.request.GetRange()))
	}
	return r.inflow.State()
}

func (r *remoteStream) Close() {
	h := r.proxy.hub
	r.inflow.Close()
	h.leaveCrowd(r.crowd)
	h.PassedOn.Add(-1)
	r.proxy.memory.Release(r.charged)
}

// ownStream is an inflow that serves one proxy, at its pace. State must not be asked while peek has more.
type ownStream struct {
	merge.Stream
	rest feedwire.Message
}

func (o *ownStream) peek() (_ feedwire.Message, some bool) {
	if some = len(o.rest.Changes) > 0 || o.rest.Resolved != 0; !some {
		o.rest, some = o.Read()
	}
	return o.rest, some
}

func (o *ownStream) pass(bytes int, all bool) {
	if o.rest.Changes = o.rest.Changes[bytes:]; all {
		o.rest.Resolved = 0
	}
}
