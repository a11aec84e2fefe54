package sinks

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

// passAsTheLastRelease moves the checkpoint on, as a sink of v0.8.0 did whose destination has since gone back.
// That leaves the bookmark as it was, unless one is given.
func passAsTheLastRelease(c *harness.Rig, to region.Timestamp, bookmark ...byte) {
	resumed, err := c.Client.ResumeSubscription(c.T.Context(), "out")
	require.NoError(c.T, err)
	save := resumed.Renewal(resumed.FencingToken, to)
	save.Destination, save.Bookmark = resumed.Destination, bookmark
	require.NoError(c.T, harness.ErrorOf(c.Client.RenewSubscription(c.T.Context(), save)))
}

func TestAFolderThatIsBehindItsCheckpointIsFilled(t *testing.T) {
	f := newReadFolder(t)
	f.stop()
	f.readAndDelete()
	passAsTheLastRelease(f.Rig, f.write("b", "y"), 0)
	f.start()
	f.goesOn()
}

func TestAFolderThatCanNoLongerBeFilledIsRefused(t *testing.T) {
	f := newReadFolder(t)
	f.stop()
	checkpoint := f.store.Timestamp()
	passAsTheLastRelease(f.Rig, checkpoint, 0)
	f.Quarry("subscription", "retention", "1s")
	require.Eventually(t, func() bool {
		feed, err := f.Client.Subscribe(t.Context(), client.SubscribeOptions{After: checkpoint - 1})
		if err == nil {
			_ = feed.Close()
		}
		return errors.Is(err, client.ErrExpired)
	}, harness.Patience, 50*time.Millisecond)
	after := fmt.Sprint(uint64(checkpoint))
	f.isRefused("give --after " + after)
	f.stop()
	f.start("--after=" + after)
	f.goesOn()
}

// An empty bookmark stands for none.
func TestATopicOfTheLastReleaseThatIsBehindItsCheckpointIsFilled(t *testing.T) { fillATopic(t, 0) }

// The bookmark is from before the upgrade was undone.
func TestATopicIsFilledThoughItHasAnEarlierCheckpointsBookmark(t *testing.T) { fillATopic(t) }

func fillATopic(t *testing.T, bookmark ...byte) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out")
	b := startLossyBroker(t, 1)
	to := harness.Destination{Flags: []string{"--to", b.url()}}
	running := c.StartSink(to)
	require.Eventually(t, b.hasMarker, harness.Patience, 10*time.Millisecond)
	require.NoError(t, running.Process.Kill())
	_ = running.Wait()
	lost := store.Put([]byte("v"), []byte("a"))
	passAsTheLastRelease(c, lost, bookmark...)
	c.StartSink(to)
	last := store.Put([]byte("v"), []byte("b"))
	require.Eventually(t, func() bool { return c.Checkpoint() >= last }, harness.Patience, 10*time.Millisecond)
	headers := b.headers()
	at := slices.Index(headers, fmt.Sprint("quarry-timestamp=", uint64(lost)))
	require.GreaterOrEqual(t, at, 0)
	require.Less(t, slices.Max(headers[:at]), fmt.Sprint("quarry-resolved=", uint64(lost)))
}

// The first sink ends before its first checkpoint, and the next is not told.
func TestWhatTheOperatorHasSkippedIsNotFilledIn(t *testing.T) {
	f := newReadFolder(t)
	f.stop()
	f.store.Put(nil, []byte("b"), []byte("y"))
	open := [][]byte{[]byte("a"), []byte("z")}
	for _, key := range open {
		require.NoError(t, f.store.Feed.Begin(openWrite, key))
	}
	running, await := f.SinkLog("--to", f.dir, fmt.Sprint("--after=", f.store.Timestamp()))
	await("part=0")
	await("part=1")
	require.NoError(t, running.Process.Kill())
	_ = running.Wait()
	for _, key := range open {
		f.store.Feed.Abort(openWrite, key)
	}
	f.start()
	f.goesOn()
}
