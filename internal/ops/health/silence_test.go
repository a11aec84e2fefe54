package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
)

func TestAStoreIsOverdueWhateverItsLastRegistrationSays(t *testing.T) {
	now := time.Now()
	for _, heard := range []time.Time{now, now.Add(time.Hour)} {
		require.Empty(t, Overdue([]Store{observeStore(client.Store{Heard: heard}, now, true)}))
		require.NotEmpty(t, Overdue([]Store{observeStore(client.Store{Heard: heard, Silent: time.Minute}, now, true)}))
	}
}
