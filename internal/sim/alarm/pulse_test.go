package alarm

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAPulseTakesEveryStepAndNoneEarlyHoweverLongTheyAre(t *testing.T) {
	due, steps, ended := time.Now(), 0, make(chan struct{})
	Pulse(t.Context(), func(now time.Time) time.Time {
		assert.False(t, now.Before(due))
		steps++
		if steps%20 == 0 {
			time.Sleep(4 * turn)
		}
		if steps == 200 {
			return time.Time{}
		}
		due = due.Add(turn)
		return due
	}, func() { close(ended) })
	<-ended
	assert.Equal(t, 200, steps)
}

func TestAPulseEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan struct{})
	Pulse(ctx, func(now time.Time) time.Time {
		time.AfterFunc(time.Millisecond, cancel)
		return now.Add(time.Hour)
	}, func() { close(ended) })
	<-ended
	assert.Error(t, ctx.Err())
}
