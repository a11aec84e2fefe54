package report

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/sim/measure"
)

func TestASlowStepNamesWhereItsTimeWent(t *testing.T) {
	calm := map[string]Stage{"apply": {Busy: 0.2, SlowestMS: 1}, "read-1": {Busy: 0.4, SlowestMS: 2}}
	held := map[string]Stage{"apply": {Busy: 0.8, SlowestMS: 41}, "read-1": {Busy: 0.4, SlowestMS: 3}, "snapshot": {Busy: 1, SlowestMS: 900}}
	r := Report{Series: []Step{
		{FromS: 0, HeartbeatP99MS: 19, Stages: calm},
		{FromS: 1, HeartbeatP99MS: 45, LatenessP99MS: 9, StoresLatenessP99MS: 1.5, SlowestSyncMS: 4, StolenCoreS: 0.25, Stages: held},
	}}
	r.Stages = stagesOf([]Strain{{Stages: calm}, {Stages: held}})
	var text strings.Builder
	r.writeStrain(&text)
	require.Contains(t, text.String(), "apply\t50%\t41\nread-1\t40%\t3\n")
	require.Contains(t, text.String(), "in 1 of 2 steps")
	require.True(t, strings.HasSuffix(text.String(), "CORE-S\n1\t45\t1.5\t4\tapply\t41\t80%\t0.25\n"), text.String())
}

func TestAPhaseSaysWhenHalfMostAndAllHadFinished(t *testing.T) {
	took := map[string]time.Duration{}
	for i := 1; i <= 20; i++ {
		took[fmt.Sprint("host-", i)] = time.Duration(i) * time.Second
	}
	require.Equal(t, Spread{Of: 20, Median: 10, P90: 18, Worst: 20, Who: "host-20"}, NewPhase("", took, nil).FinishedS)
}

func TestAnEventsLastTakeoverMayOutlastTheNextEventAndTheLoad(t *testing.T) {
	r := Run{
		Schedule: &measure.Schedule{Load: measure.Period{To: 6 * time.Second}},
		Events:   []Event{{Target: "stores", AtS: 1}, {Index: 1, Target: "leader", AtS: 3}, {Index: 2, Target: "stores", AtS: 4}},
	}
	r.AddTakeovers(map[int]measure.Takeovers{0: {Last: 4 * time.Second}, 2: {Last: 5 * time.Second, Late: 2 * time.Second}})
	r.AddTakeovers(map[int]measure.Takeovers{0: {Last: time.Second, Late: lateTakeover}})
	for i, want := range []float64{4, 0, 5} {
		require.InDelta(t, want, r.events()[i].LastTakeoverS, 0, i)
	}
	require.Equal(t, []string{"the simulator's own takeovers were up to 2.0 s late after the event at 4 s, and feeds had to wait for them"}, lateTakeovers(r.events()))
}
