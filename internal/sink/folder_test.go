package sink_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sink"
)

func TestAFolderIsTakenFromASinkThatIsStillWriting(t *testing.T) {
	for range 200 {
		config := sink.Config{URL: t.TempDir()}
		open := func(run region.Timestamp) (sink.Destination, error) {
			to, _, err := config.Destination()
			require.NoError(t, err)
			return to, to.Open(t.Context(), run, func() error { return nil })
		}
		old, err := open(1)
		require.NoError(t, err)
		var writing sync.WaitGroup
		writing.Go(func() {
			for resolved := range region.Timestamp(100) {
				if old.Mark(t.Context(), resolved) != nil {
					return
				}
			}
		})
		_, err = open(2)
		writing.Wait()
		require.NoError(t, err)
		require.ErrorContains(t, old.Mark(t.Context(), 100), "another sink has taken")
	}
}
