package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
)

func TestASurveyThatIsDueOrStuckNamesTheNextStep(t *testing.T) {
	for step, status := range map[string]client.SurveyStatus{
		"due, since a cause. Run `quarry survey`": {Due: "a cause"},
		"`quarry store remove 4 --give-up-keys`":  {Survey: 1, Due: "a cause", Awaited: []uint64{4, 5}},
		"no surveys: 5. Upgrade":                  {Survey: 1, Awaited: []uint64{4, 5}, Unable: []uint64{5}},
		"no plan: an obstacle":                    {Survey: 1, Obstacle: "an obstacle"},
		"with --give-up-keys makes them anew":     {Survey: 1, Plan: &client.PlanSummary{Lost: 1}},
	} {
		seen := healthyCluster()
		seen.Survey = status
		require.Len(t, seen.Problems(), 1, step)
		require.Contains(t, seen.Problems()[0].Text, step)
	}
}
