package tlsfolder_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExpiryIsLoggedBeforeAndAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := follow(t)
		time.Sleep(59 * time.Minute)
		synctest.Wait()
		require.Equal(t, 1, strings.Count(f.log.String(), "is about to expire"))
		require.NotContains(t, f.log.String(), "has expired")
		f.inUse() // This takes the follower's lock, and so orders the log's next write after those reads.
		time.Sleep(2 * time.Minute)
		synctest.Wait()
		require.Equal(t, 1, strings.Count(f.log.String(), "has expired"))
	})
}
