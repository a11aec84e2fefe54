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

// pacedStore sends batches that take these times in turn, with some bytes every tenth of a second but in the last mute of each.
type pacedStore struct {
	Stores
	tenths []int
	mute   int
}

func (s pacedStore) FollowWithin(ctx context.Context, _ uint64, _ storewire.Cursor, _ []*storewire.Pool, heard func(), deliver func(*storewire.Batch) error) error {
	for i := 0; ctx.Err() == nil; i++ {
		for left := s.tenths[i%len(s.tenths)]; left > 0; left-- {
			if time.Sleep(time.Second / 10); left > s.mute {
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
		mute   int
		warned bool
	}{
		"some among short ones":        {append(slices.Repeat([]int{1}, 30), 20), 0, false},
		"as rare, but with no bytes":   {append(slices.Repeat([]int{1}, 30), 7), 7, true},
		"as rare, and its bytes stop":  {append(slices.Repeat([]int{1}, 30), 10), 7, true},
		"one after another":            {[]int{13}, 0, true},
		"with short ones in a backlog": {[]int{13, 0}, 0, true},
		"one that goes on":             {[]int{1000}, 0, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			h, f := &New(Config{Stores: pacedStore{tenths: c.tenths, mute: c.mute}}).hub, &follower{peer: &peer{out: newOutbox()}}
			s := h.acquire(1, f)
			time.Sleep(time.Minute)
			h.release(s, f)
			h.running.Wait()
			require.Equal(t, c.warned, bytes.HasPrefix(f.peer.out.take(nil), wire.AppendFrame(nil, 0, opSilent, nil)), name)
		})
	}
}
