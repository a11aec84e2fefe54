package routers_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/replicatest"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/routers"
	"quarry.example/quarry/server/internal/sim/truth"
	"quarry.example/quarry/server/internal/sim/workload"
)

const regions, spoilt = 20, 7

func read(t *testing.T, entry string, spoil func(*region.Report) (keep bool), news func(*region.Region) []truth.News) routers.Findings {
	group, briefing := run(t, entry, spoil, news)
	return group.Check(&briefing)
}

// run runs one load entry against a replica that holds the initial map, with one region passed
// through spoil. It returns the routers, and the news to tell them.
func run(t *testing.T, entry string, spoil func(*region.Report) (keep bool), news func(*region.Region) []truth.News) (*routers.Group, routers.Briefing) {
	w, err := workload.Parse(fmt.Appendf(nil, `{"duration_s":0.3,"cluster":{"regions":%d,"stores":1},"load":[%s]}`, regions, entry))
	require.NoError(t, err)
	keys, cluster := keyspace.New(w, 1), replicatest.Start(t, 1)
	c := cluster.Client()
	require.NoError(t, c.RegisterStore(t.Context(), client.Store{ID: 1, Address: "127.0.0.1:1"}))
	answers := make(chan []client.Answer, regions)
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func([]client.Answer) { answers <- nil }})
	defer reporter.Close()
	briefing := routers.Briefing{Complete: measure.Never}
	for slot := range regions {
		var r region.Report
		keys.Fill(&r.Region, slot)
		if slot == spoilt && news != nil {
			briefing.News = briefing.News.With(news(&r.Region)...)
		}
		if slot != spoilt || spoil == nil || spoil(&r) {
			require.NoError(t, reporter.Announce([]region.Report{r}, 0))
			<-answers
		}
	}
	clock, all := measure.NewClock(), workload.Share{Of: 1}
	group, err := routers.Connect(t.Context(), routers.Config{Workload: w, Keys: keys, Clock: clock, Client: client.Config{Endpoints: cluster.Endpoints}, Paced: all, Eager: all})
	require.NoError(t, err)
	defer group.Close()
	group.Start(measure.NewSchedule(w, clock.Now()))
	group.Wait()
	return group, briefing
}

func TestEveryAnswerIsChecked(t *testing.T) {
	replaced := func(r *region.Region) []truth.News {
		return []truth.News{{Print: truth.Print(r), Slot: spoilt, End: truth.Milestones{Acked: -time.Second}}}
	}
	for _, entry := range []string{
		`{"kind":"lookup","per_s":2000,"clients":3}`,
		`{"kind":"lookup","per_s":300,"batch":20,"pick":"sweep"}`,
		`{"kind":"scan","per_s":100}`,
	} {
		t.Run(entry, func(t *testing.T) {
			right := read(t, entry, nil, nil)
			require.Empty(t, right.Sheet.Examples)
			require.Empty(t, right.Gaps)
			counts := right.Sheet.Counts
			require.NotZero(t, counts[measure.Done(0)])
			require.Equal(t, counts[measure.Offered(0)], counts[measure.Done(0)])
			require.GreaterOrEqual(t, counts[measure.CheckedLookups]+counts[measure.CheckedScanned], counts[measure.Done(0)])

			require.NotZero(t, read(t, entry, nil, replaced).Sheet.Counts[measure.StaleEpochLookups])
			require.NotZero(t, read(t, entry, func(r *region.Report) bool { r.Term++; return true }, nil).Sheet.Counts[measure.WrongAnswers])
			require.NotEmpty(t, read(t, entry, func(*region.Report) bool { return false }, nil).Gaps)
		})
	}
}

func TestAnswersAreCheckedHoweverFarTheNewsIsBehind(t *testing.T) {
	group, briefing := run(t, `{"kind":"lookup","per_s":2000}`, nil, func(r *region.Region) []truth.News {
		return []truth.News{{Print: truth.Print(r), Slot: spoilt, End: truth.Milestones{Acked: time.Hour}}}
	})
	// One host holds the checks up, while the region's replacement is known from another.
	briefing.Complete = 0
	require.Zero(t, group.Check(&briefing).Sheet.Counts[measure.CheckedLookups])
	group.Clock.Advance(3 * time.Hour)
	group.Check(&routers.Briefing{})
	sheet := group.Check(&routers.Briefing{Complete: 3 * time.Hour}).Sheet
	require.NotZero(t, sheet.Counts[measure.CheckedLookups])
	require.Empty(t, sheet.Examples)
}

func TestSizeAnswersAreSampled(t *testing.T) {
	findings := read(t, `{"kind":"size","per_s":100,"span":[0.25,0.5]}`, nil, nil)
	require.NotEmpty(t, findings.Samples)
	require.EqualValues(t, regions/4, findings.Samples[0].Answer.Regions)
	require.Equal(t, findings.Sheet.Counts[measure.Done(0)], findings.Sheet.Counts[measure.CheckedSizes])
}
