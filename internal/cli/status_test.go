package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/ops/survey"
)

func TestStatusAsksForGatewaysWhenTheLeaderOrOneOfItsGatewaysIsCrowded(t *testing.T) {
	for _, c := range []struct {
		leader, gateway uint32
		advice          string
	}{{3000, 0, ""}, {5000, 5000, ""}, {6000, 0, "for 6 ms"}, {3000, 10_000, "for 10 ms"}} {
		result := newStatusResult(survey.Replicas{
			{ID: 1, Status: &quarryv1.StatusResponse{Id: 1, Leader: 2, Serving: true, PaceMicros: 10_000}},
			{ID: 2, Status: &quarryv1.StatusResponse{Id: 2, Leader: 2, Serving: true, PaceMicros: c.leader, GatewayPaceMicros: c.gateway}},
		})
		var text strings.Builder
		result.write(&text)
		require.Equal(t, c.advice != "", strings.Contains(text.String(), "add gateways"), "%+v", c)
		require.Contains(t, text.String(), c.advice)
	}
}
