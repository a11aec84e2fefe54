package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/probe"
)

func TestAnObserverThatNobodyAnswersDoesNotCallTheClusterLeaderless(t *testing.T) {
	problems := Observation{Replicas: probe.Replicas{{Address: "meta1:7400", Err: client.ErrUnavailable}}}.Problems()
	require.Equal(t, "No replica answers, so whether one leads is unknown.", problems[0].Text)
}
