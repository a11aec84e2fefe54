package gateway

import (
	"bytes"
	"context"
	"sync"
)

// order keeps one client's reports from overtaking each other. A long one takes a way of its own, so it leaves only
// once those before it are answered, and those after it wait for its answer. They wait here, counted by their link
// and by the client's credit, so that the connection is still read.
type order struct {
	mu sync.Mutex
	// open counts those that have left and are unanswered, and long says that the last to leave was long.
	open int
	long bool
	// A report stays in held until it has been sent. drained is signalled when open reaches 0.
	held    []heldReport
	drained sync.Cond
}

type heldReport struct {
	*request
	ctx  context.Context
	body []byte
}

// send has a report leave in its turn. The body is only lent.
func (o *order) send(ctx context.Context, r *request, body []byte) {
	o.mu.Lock()
	now := len(o.held) == 0 && o.take(r)
	if !now {
		if o.held = append(o.held, heldReport{r, ctx, bytes.Clone(body)}); len(o.held) == 1 {
			o.drained.L = &o.mu
			go o.release()
		}
	}
	o.mu.Unlock()
	if now {
		r.send(ctx, body)
	}
}

// take reports whether r may leave, and if so counts it.
func (o *order) take(r *request) bool {
	if o.open > 0 && (o.long || isLong(r.length)) {
		return false
	}
	o.open, o.long = o.open+1, isLong(r.length)
	return true
}

func (o *order) release() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for ; len(o.held) > 0; o.held[0], o.held = (heldReport{}), o.held[1:] {
		next := o.held[0]
		for !o.take(next.request) {
			o.drained.Wait()
		}
		o.mu.Unlock()
		next.send(next.ctx, next.body)
		o.mu.Lock()
	}
}

// answered follows each report that has left.
func (o *order) answered() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.open--; o.open == 0 {
		o.drained.Signal()
	}
}
