package main

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAChoreGoesOnSoonAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outage = 10 * time.Minute
		s, began := newStore(t.Context(), settings{}), make(chan time.Time, 2)
		s.every(time.Second, func() {
			began <- time.Now()
			s.readEach([]state{{}}, func(state) { s.rest(outage) })
		})
		first, second := <-began, <-began
		require.LessOrEqual(t, second.Sub(first), outage+2*time.Second)
	})
}
