package server

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/region"
)

func TestOnlyFewSubscribersOfFewChangesNeedNotWaitForTheBeat(t *testing.T) {
	const changes = 20
	for name, c := range map[string]struct {
		// elsewhere is another server's subscribers, and rush how many changes came in a millisecond just before.
		elsewhere uint32
		rush      int
		early     int
	}{
		"few":               {elsewhere: 1, early: changes},
		"a crowd elsewhere": {elsewhere: 1500},
		"many changes":      {elsewhere: 1, rush: 2 * busyChanges},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(t *testing.T, b *bench) {
				b.early.note([]*quarryv1.FeedServer{{Subscribers: 2}, {Subscribers: c.elsewhere}})
				b.serving.Go(func() { b.repeat(0, "sealing early", b.sealEarly)(b.ctx) })
				grpc, framed := b.subscribe(&quarryv1.SubscribeRequest{After: logBase}, 0), &b.connect(t).listener
				commit := region.Timestamp(logBase)
				write := func() {
					commit++
					b.source.append(feedwire.AppendChange(nil, &region.Change{Key: []byte("k"), Timestamp: commit}))
					synctest.Wait()
					b.log.Seal()
				}
				for range 1 + c.rush {
					write()
				}
				time.Sleep(100*time.Millisecond + time.Microsecond)
				var early [2]int
				for range changes {
					time.Sleep(7 * time.Millisecond)
					write()
					for i, l := range []*listener{grpc, framed} {
						if l.mu.Lock(); slices.ContainsFunc(l.messages, time.Now().Equal) {
							early[i]++
						}
						l.mu.Unlock()
					}
				}
				require.Equal(t, [2]int{c.early, c.early}, early)
			})
		})
	}
}
