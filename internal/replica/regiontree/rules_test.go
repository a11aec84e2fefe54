package regiontree

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

// scene plays reports to a tree, one entry each.
type scene struct {
	*testing.T
	tree *Tree
	now  int64
	// bounded has its entries follow BoundMemory.
	bounded bool
}

func newScene(t *testing.T) *scene {
	s := newLegacyScene(t)
	s.tree.Upgrade(NewestRules)
	return s
}

func newLegacyScene(t *testing.T) *scene {
	s := &scene{T: t, tree: New(), now: 1000}
	t.Cleanup(func() { s.tree.Free() })
	return s
}

// at reports a region of 10 bytes, with keys written as "a-m", "-m" or "a-".
func at(id uint64, keys string, version uint64, changes ...func(*region.Report)) region.Report {
	start, end, _ := strings.Cut(keys, "-")
	r := region.Report{Region: region.Region{
		ID: id, Range: region.Range{Start: []byte(start), End: []byte(end)}, Epoch: region.Epoch{Version: version, ConfVer: 1},
		Leader: 1, Term: 1, Peers: []uint64{1, 2, 3}, Bytes: 10,
	}}
	for _, change := range changes {
		change(&r)
	}
	return r
}

func led(leader, term uint64) func(*region.Report) {
	return func(r *region.Report) { r.Leader, r.Term = leader, term }
}

func sized(counter, bytes uint64) func(*region.Report) {
	return func(r *region.Report) { r.Counter, r.Bytes = counter, bytes }
}

func short(r *region.Report) { r.Short, r.Range, r.Peers = true, region.Range{}, nil }

func unmeasured(r *region.Report) { r.Unmeasured = true }

func describe(span *region.Span) string {
	name := fmt.Sprint("#", span.ID)
	if span.IsGap() {
		name = "gap"
	}
	return fmt.Sprintf("%s %s-%s v%d", name, span.Range.Start, span.Range.End, span.Epoch.Version)
}

func (s *scene) begin() {
	if s.tree.Begin(s.tree.Position()+1, s.now); s.bounded {
		s.tree.Pace()
		s.tree.BoundMemory()
	}
}

// send applies a heartbeat, or the pieces of a split, and returns the verdicts with their grounds.
func (s *scene) send(reports ...region.Report) string {
	verdicts, answers := make([]region.Verdict, len(reports)), []string{}
	s.begin()
	defer s.tree.End()
	if len(reports) > 1 {
		s.tree.Pieces(reports, make([]uint32, len(reports)), verdicts)
	} else {
		s.tree.Heartbeats(reports, verdicts)
	}
	for i, verdict := range verdicts {
		answer := verdict.String()
		if held, cause := s.tree.Explain(&reports[i], verdict); cause != nil {
			answer += ": " + cause.Error()
		} else if verdict == region.Outdated {
			answer += " by " + describe(&held)
		}
		answers = append(answers, answer)
	}
	return strings.Join(answers, ", ")
}

func (s *scene) expect(answer string, reports ...region.Report) {
	s.Helper()
	require.Equal(s, answer, s.send(reports...))
}

func (s *scene) spans() (spans []region.Span) {
	view := View{state: new(s.tree.Freeze())}
	view.Scan(region.Range{}, &region.Span{}, func(span *region.Span) bool {
		spans = append(spans, span.CloneSpan())
		return true
	})
	return spans
}

func (s *scene) expectMap(want string) {
	s.Helper()
	var spans []string
	for _, span := range s.spans() {
		spans = append(spans, describe(&span))
	}
	require.Equal(s, want, strings.Join(spans, ", "))
}

func (s *scene) region(id uint64) (span region.Span) {
	view := View{state: new(s.tree.Freeze())}
	require.True(s, view.ByID(id, &span))
	return span
}

func finish(c *Snapshotter) (encoded []byte) {
	c.tree.sweepDownTo(0)
	for more := true; more; {
		encoded, more = c.Step(encoded)
	}
	c.Detach()
	c.Free()
	return encoded
}

func (s *scene) restart() {
	restored, err := restore(s.tree.Position(), bytes.NewReader(finish(s.tree.NewSnapshotter())))
	require.NoError(s, err)
	s.tree.Free()
	s.tree, restored.limits = restored, s.tree.limits
}

func TestMergedRegionDoesNotReappearAfterARestart(t *testing.T) {
	s := newScene(t)
	s.expect("saved", at(1, "-", 1))
	s.expect("saved, saved", at(2, "-m", 2), at(1, "m-", 2))
	s.expect("saved", at(1, "-", 3))
	s.restart()
	s.expect("outdated by #1 - v3", at(2, "-m", 2))
	s.expect("outdated by #1 - v3", at(1, "-", 1))
	s.expectMap("#1 - v3")
}

func TestMergedRegionDoesNotLandInAGap(t *testing.T) {
	s := newScene(t)
	s.expect("saved", at(2, "a-z", 7))
	s.expect("saved", at(2, "m-z", 8))
	s.restart()
	// The map never saw region 1, so only the floor stands against it.
	s.expect("outdated by gap a-m v7", at(1, "a-m", 5))
	s.expect("outdated by gap a-m v7", at(1, "a-m", 7))
	s.expect("saved", at(3, "a-m", 8))
	s.expectMap("gap -a v0, #3 a-m v8, #2 m-z v8, gap z- v0")
}

func TestOldLeaderDoesNotOverwriteTheNew(t *testing.T) {
	s := newScene(t)
	s.expect("saved", at(1, "-", 1, led(1, 6)))
	s.expect("saved", at(1, "-", 1, led(1, 8)))
	s.expect("outdated by #1 - v1", at(1, "-", 1, led(2, 7), sized(99, 5)))
	require.EqualValues(t, 1, s.region(1).Leader)
}

func TestHalfOfASplitLeavesANamedGapUntilTheParentReturns(t *testing.T) {
	s := newScene(t)
	s.expect("saved", at(1, "-", 1))
	s.expect("saved", at(2, "-m", 2))
	s.expectMap("#2 -m v2, gap m- v1")
	s.expect("saved", at(1, "m-", 2))
	s.expectMap("#2 -m v2, #1 m- v2")
}

func TestUnmeasuredKeepsTheSizeAndZeroReplacesIt(t *testing.T) {
	s := newScene(t)
	s.expect("saved", at(1, "-", 1, sized(1, 96<<20)))
	s.expect("saved", at(1, "-", 1, sized(2, 0), unmeasured))
	require.EqualValues(t, 96<<20, s.tree.Total().Bytes)
	s.expect("saved, saved", at(2, "-m", 2, unmeasured), at(1, "m-", 2, unmeasured))
	require.EqualValues(t, 96<<20, s.tree.Total().Bytes)
	s.expect("saved", at(1, "m-", 2, sized(1, 0)))
	require.Zero(t, s.tree.Total().Bytes)
}

func TestRepeatChangesNothingAndALateSizeIsOutdated(t *testing.T) {
	s := newScene(t)
	s.expect("saved", at(1, "-", 1, sized(5, 50)))
	before := s.region(1)
	s.now++
	s.expect("saved", at(1, "-", 1, sized(5, 50)))
	s.expect("outdated by #1 - v1", at(1, "-", 1, sized(4, 40), short))
	require.Equal(t, before, s.region(1))
	s.expect("saved", at(1, "-", 1, sized(6, 60), short))
	require.Equal(t, s.now, s.region(1).HeardMillis)
}

func TestGapsWithDifferentFloorsStayApart(t *testing.T) {
	s := newScene(t)
	s.send(at(1, "-m", 9), at(2, "m-", 2))
	s.send(at(1, "-c", 10), at(2, "x-", 3))
	s.expectMap("#1 -c v10, gap c-m v9, gap m-x v2, #2 x- v3")
	s.expect("saved", at(3, "m-x", 3))
}

func TestEachPieceIsJudgedByItself(t *testing.T) {
	s := newScene(t)
	s.expect("saved", at(1, "-", 1))
	s.expect("saved", at(4, "h-m", 3))
	s.expect("saved, outdated by #4 h-m v3, saved", at(2, "-f", 2), at(3, "f-m", 2), at(1, "m-", 2))
	s.expectMap("#2 -f v2, gap f-h v1, #4 h-m v3, #1 m- v2")
}

func TestShortReportNeedsItsEpochInTheMap(t *testing.T) {
	s := newScene(t)
	s.expect("send in full", at(1, "-", 1, short))
	s.expect("saved", at(1, "-", 1))
	s.expect("send in full", at(1, "-", 2, short))
	s.expect("send in full", at(1, "-", 1, short, func(r *region.Report) { r.Epoch.ConfVer++ }))
	s.expect("saved", at(1, "-", 1, short, led(3, 2)))
}

func TestContradictionsAreInvalidAndChangeNothing(t *testing.T) {
	contradictAFullMap(t, Rules6, math.MaxUint64)
	contradictAFullMap(t, NewestRules, math.MaxInt64)
}

func contradictAFullMap(t *testing.T, rules Rules, mostBytes uint64) {
	s := newLegacyScene(t)
	s.send(at(1, "-m", 1), at(2, "m-", 1, sized(0, math.MaxUint64-10)))
	s.tree.Upgrade(rules)
	before := finish(s.tree.NewSnapshotter())
	for cause, report := range map[string]region.Report{
		"store 9, is not among the peers [1 2 3]": at(1, "-m", 1, short, led(9, 2)),
		"must raise the version":                  at(1, "-k", 1, sized(1, 1)),
		"must raise conf_ver":                     at(1, "-m", 1, func(r *region.Report) { r.Peers = []uint64{1, 2} }),
		"would overflow":                          at(1, "-m", 1, sized(1, 11)),
		"64-bit total":                            at(3, "-k", 2, sized(1, 11)),
	} {
		require.Regexp(t, "^invalid: ", s.send(report))
		require.Contains(t, s.send(report), cause)
	}
	require.Equal(t, before, finish(s.tree.NewSnapshotter()))
	s.expect("saved", at(3, "-", 2, sized(1, mostBytes), led(2, 1)))
}

func TestDepartedIDDoesNotReturnToKeysThatAreOutOfDate(t *testing.T) {
	s := newScene(t)
	s.tree.limits = harsh
	// Region 9's reports are all late. Region 1 has had its keys since, and region 8 has them now.
	s.send(at(9, "-c", 1), at(1, "c-", 6))
	s.expect("saved", at(2, "c-", 7))
	for counter := range uint64(5) {
		s.now += legacyCycleMillis
		s.expect("saved, saved", at(9, "-c", 1, sized(counter+1, 1)), at(2, "c-", 7, sized(counter+1, 1)))
		s.restart()
		s.expect("outdated by gap -c v6", at(1, "-c", 4))
	}
	require.NotZero(t, s.tree.tombstones.runs.version(1), "the tombstone was never compacted")
	s.expect("saved", at(8, "-c", 6))
}
