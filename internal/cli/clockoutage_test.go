package cli

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/replica/replicatest"
)

func TestAReplicaThatHasJustLostItsMajorityGivesNoClockOffset(t *testing.T) {
	cluster := replicatest.Start(t, 2)
	c := cluster.Client()
	_, err := c.ClockOffset(t.Context())
	require.NoError(t, err)
	cluster.Stop(1 - cluster.Leader())
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err = c.ClockOffset(ctx)
	require.Error(t, err)
}
