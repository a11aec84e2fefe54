package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/poll"
)

// watchedContext counts how often it is asked whether it has ended.
type watchedContext struct {
	context.Context
	asked int
}

func (c *watchedContext) Err() error {
	c.asked++
	return nil
}

func TestALongQueueIsSeldomSearchedForLateCalls(t *testing.T) {
	const calls, timeout, gap = 3000, 9 * time.Second, 3 * time.Millisecond
	ctx, began := &watchedContext{Context: t.Context()}, time.Now()
	l := &lane{life: t.Context(), timer: poll.Main.NewTimer(func() {})}
	defer l.timer.Stop()
	for i := range calls {
		l.queue = append(l.queue, &call{ctx: ctx, deadline: began.Add(time.Duration(i) * gap), done: func([]byte, error) {}})
	}
	for since := time.Duration(0); since <= timeout; since += 5 * time.Millisecond {
		l.expire(began.Add(since))
		require.LessOrEqual(t, len(l.outcomes), int(since/gap)+1, "no call ends early")
		require.GreaterOrEqual(t, len(l.outcomes), int((since-longestQueue/4)/gap), "or much late")
	}
	require.Len(t, l.outcomes, calls)
	require.Less(t, ctx.asked, 100*calls)
}
