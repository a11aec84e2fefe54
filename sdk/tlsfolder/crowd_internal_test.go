package tlsfolder

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestACrowdOfHandshakesSharesLooksThatBeganAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd = 2000
		f, goOn := &follower{dir: t.TempDir()}, make(chan struct{})
		f.looking.DoChan("", func() (any, error) {
			<-goOn
			return sharedLook{}, nil
		})
		var waiting sync.WaitGroup
		for range crowd {
			waiting.Go(func() { f.newest() })
		}
		synctest.Wait()
		require.Zero(t, f.begun.Load(), "they wait for the look under way")
		close(goOn)
		waiting.Wait()
		require.Positive(t, f.begun.Load(), "that one began too early")
	})
}
