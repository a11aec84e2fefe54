package sink

import (
	"context"
	"sync/atomic"
	"time"
)

// stillAddsUp reads every row and the total in one snapshot, so merges can go on beside it.
const stillAddsUp = `SELECT total = (SELECT coalesce(sum({weight}), 0) FROM {copy}), {bytes} FROM {progress} WHERE {owned} AND totalled = resolved`

const (
	// auditBytes is how much of a table audits may read each second, on average.
	auditBytes     = 1 << 20
	leastAuditRest = 10 * time.Second
)

// audit adds a table's rows up from time to time while its sink runs, over a connection of its own.
type audit struct {
	// due outlasts a run.
	due     atomic.Pointer[time.Time]
	differs atomic.Bool
}

// read notes that a table of so many bytes has just been added up.
func (a *audit) read(bytes int64) {
	a.due.Store(new(time.Now().Add(max(time.Duration(bytes/auditBytes)*time.Second, leastAuditRest))))
}

// run goes on until ctx ends. beside is the run's session as it began.
func (a *audit) run(ctx context.Context, beside session, statement string) {
	for bytes := int64(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Until(*a.due.Load())):
		}
		same := true
		err := beside.askBeside(ctx, settings+statement, &same, &bytes)
		if ctx.Err() != nil {
			return
		} else if err != nil {
			beside.logger.Warn("could not check the table's rows", "error", err)
		}
		a.read(bytes)
		a.differs.CompareAndSwap(false, !same)
	}
}
