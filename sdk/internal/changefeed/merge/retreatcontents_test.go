package merge_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

func TestAFeedGoesBackDuringItsContentsToo(t *testing.T) {
	n, feed := leaveSlowServerIn(t, true, refusal.Expired.Because("the start is before the retention point"))
	require.True(t, feed.InContents())
	n.first.next = feed.Resolved()
	n.run(t, feed, 1)
	require.False(t, feed.InContents())
}

func TestNoContentsComeFromBothStreams(t *testing.T) {
	n, feed := leaveSlowServerIn(t, true, nil)
	n.last.changes = feedwire.AppendChange(nil, &region.Change{Key: []byte("a"), Timestamp: 1})
	n.run(t, feed, 1)
	require.True(t, n.first.closed)
}
