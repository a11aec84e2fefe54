package history

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
)

// emptyStores have no history.
type emptyStores struct{ Stores }

func (emptyStores) History(context.Context, region.Range, region.Timestamp, region.Timestamp, func(*region.Change) error) error {
	return nil
}

func TestValuesAreReadAgainInTurnButFirstReadersDoNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New(emptyStores{}, 1<<20)
		defer p.Wait()
		ask := func(key byte, againBytes int64) *Page {
			keys := region.Range{Start: []byte{key}, End: []byte{key + 1}}
			q := Query{Window: changelog.Window{Keys: keys, Through: 1}, From: changelog.Position{Key: keys.Start}}
			defer synctest.Wait()
			return p.Request(q, &Waiter{Wake: func() {}, AgainBytes: int(againBytes)})
		}
		all := p.memory.size
		first, second, third := ask(0, all), ask(1, all), ask(2, all)
		ready := func() []bool { return []bool{first.Ready.Load(), second.Ready.Load(), third.Ready.Load()} }
		require.Equal(t, []bool{true, false, false}, ready())
		ask(2, 0)
		require.Equal(t, []bool{true, false, true}, ready())
		time.Sleep(PageTurn + time.Millisecond)
		require.Equal(t, []bool{true, true, true}, ready())
	})
}
