package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSamplesCostNoMoreWithABacklog(t *testing.T) {
	const run, perSecond = 100 * time.Second, 20
	taken := func(listed int) (count int) {
		budget := sampleBudget{listed: listed}
		for now := time.Duration(0); now < run; now += time.Second / perSecond {
			if budget.take(now) {
				count++
			}
		}
		return count
	}
	require.Equal(t, 100*perSecond, taken(150_000))
	require.Equal(t, 20, taken(20_000_000))
}
