package subscribers

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/workload"
)

func TestAFleetsJournalsAreAskedForTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		far := Journal{Open: func(context.Context, region.Range) (io.ReadCloser, error) {
			time.Sleep(time.Second)
			return io.NopCloser(strings.NewReader("")), nil
		}}
		began := time.Now()
		_, err := newBench(t, workload.Cohort{}).group.Check(t.Context(), slices.Repeat([]Journal{far}, 600), new(timings))
		require.NoError(t, err)
		require.Less(t, time.Since(began), time.Minute)
	})
}

func TestASilentHostFailsTheCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silent := Journal{Open: func(context.Context, region.Range) (io.ReadCloser, error) {
			never, _ := io.Pipe()
			return never, nil
		}}
		_, err := newBench(t, workload.Cohort{}).group.Check(t.Context(), []Journal{silent}, new(timings))
		require.ErrorContains(t, err, "store host 1: it sent nothing for 30s")
	})
}
