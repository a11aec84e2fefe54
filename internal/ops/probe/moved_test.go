package probe

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
)

func TestAReplicaThatHasMovedIsVouchedForWhereItAnswers(t *testing.T) {
	for said, want := range map[string]string{"old:7`": "new:7`", "old:70`": "old:70`"} {
		r := Replica{Address: "old:7", FoundAt: "new:7", Status: &quarryv1.StatusResponse{Reason: "run `quarry member vouch " + said}}
		require.Equal(t, "run `quarry member vouch "+want, r.Trouble())
	}
}
