package relay

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/internal/transport/wire"
)

// pacedStore sends batches that take these times in turn, with some bytes every tenth of a second unless it is mute.
type pacedStore struct {
	Stores
	tenths []int
	mute   bool
}

func (s pacedStore) FollowWithin(ctx context.Context, _ uint64, _ storewire.Cursor, _ []*storewire.Pool, heard func(), deliver func(*storewire.Batch) error) error {
	for i := 0; ctx.Err() == nil; i++ {
		for range s.tenths[i%len(s.tenths)] {
			if time.Sleep(time.Second / 10); !s.mute {
				heard()
			}
		}
		if err := deliver(new(storewire.Batch)); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func TestLongBatchesAreTakenForSilenceOnlyIfTheyTakeMostOfTheTime(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		tenths []int
		warned bool
	}{
		"some among short ones":        {append(slices.Repeat([]int{1}, 30), 20), false},
		"as rare, but with no bytes":   {append(slices.Repeat([]int{1}, 30), 7), true},
		"one after another":            {[]int{13}, true},
		"with short ones in a backlog": {[]int{13, 0}, true},
		"one that goes on":             {[]int{1000}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			h, f := &New(Config{Stores: pacedStore{tenths: c.tenths, mute: name == "as rare, but with no bytes"}}).hub, &follower{peer: &peer{out: newOutbox()}}
			s := h.acquire(1, f)
			time.Sleep(time.Minute)
			h.release(s, f)
			h.running.Wait()
			require.Equal(t, c.warned, bytes.HasPrefix(f.peer.out.take(nil), wire.AppendFrame(nil, 0, opSilent, nil)), name)
		})
	}
}
