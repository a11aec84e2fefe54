//go:build known

package cases

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/test/harness"
)

func TestNU15_ADestinationThatIsSetOnAnAnswerIsKept(t *testing.T) { saveOwnDestination(t, true) }

// It is set on a Renewal.
func TestNU15_Control(t *testing.T) { saveOwnDestination(t, false) }

func saveOwnDestination(t *testing.T, onAnswer bool) {
	const own = 11
	c := harness.StartCluster(t, harness.Alone)
	require.NoError(t, harness.ErrorOf(c.Client.CreateSubscription(t.Context(), client.NamedSubscription{Name: "s"})))
	for range 2 {
		s, err := c.Client.ResumeSubscription(t.Context(), "s")
		require.NoError(t, err)
		if !onAnswer {
			s = s.Renewal(s.FencingToken, 0)
		}
		s.Destination, s.Checkpoint = own, c.Timestamp()
		s, err = c.Client.RenewSubscription(t.Context(), s)
		require.NoError(t, err)
		require.EqualValues(t, own, s.Destination)
	}
}
