package capture

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/feed/storewire"
)

func TestScansAtLeisureTakeTurnsAndRest(t *testing.T) {
	const stores, work = 100, time.Millisecond
	for name, c := range map[string]struct {
		work, hurryAfter time.Duration
		replayed         int
		want             time.Duration
	}{
		"quick stores":   {work, time.Hour, 0, (stores - 1) * work * (1 + restPerWork)},
		"dead stores":    {time.Minute, time.Hour, 0, (stores - 1) * longestTurn * (1 + restPerWork)},
		"much to replay": {work, time.Hour, leisureBytes / 32, 32 * work * (1 + restPerWork)},
		"hurried":        {work, work / 2, 0, work * (1 + restPerWork)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l, began := &leisure{turn: make(chan struct{}, 1)}, time.Now()
				l.SetLeisure(true)
				defer time.AfterFunc(c.hurryAfter, func() { l.SetLeisure(false) }).Stop()
				answer := []storewire.Part{{Changes: make([]byte, c.replayed)}}
				var scans sync.WaitGroup
				defer scans.Wait()
				for i := range time.Duration(stores) {
					done := l.await(t.Context(), new(storewire.Scan))
					scans.Go(func() {
						time.Sleep(c.work + i)
						l.note(answer)
						done()
					})
				}
				require.InEpsilon(t, c.want, time.Since(began), 0.01)
			})
		})
	}
}
