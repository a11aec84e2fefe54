package merge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

func TestAServerDoesWithoutAStandbyAtOnceOnlyIfThatIsSilent(t *testing.T) {
	for verdict, atOnce := range map[error]bool{merge.ErrSilent: true, merge.ErrElsewhere: false} {
		n, unserved := &twoServers{now: time.Now(), verdict: verdict}, false
		config := n.config()
		config.Unserved = func(region.Range) { unserved = true }
		feed := merge.New(config, n.now)
		n.first.err = refusal.Unavailable.Because("it has fallen silent")
		n.run(t, feed, 4)
		require.Equal(t, atOnce, unserved)
	}
}
