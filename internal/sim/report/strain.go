package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

const (
	// slowMS is the heartbeats' p99 from which a second is explained, and mostExplained how many are.
	slowMS        = 20
	mostExplained = 8
)

// Stage is the figures of one of the steps that a write passes through on the leader.
type Stage struct {
	// Busy is the share of the time in which it worked.
	Busy float64 `json:"busy"`
	// SlowestMS is the longest that one piece of its work took, with its wait for the stage.
	SlowestMS float64 `json:"slowest_ms"`
}

// Strain is what can have held reports up in one second or step.
type Strain struct {
	// SlowestSync is that of any replica.
	SlowestSync time.Duration
	Stages      map[string]Stage
	// Stolen is the time for which the host withheld the cores of the replicas' machines, added up.
	Stolen time.Duration
}

// Include raises each figure to the other's.
func (s *Strain) Include(other *Strain) {
	s.SlowestSync, s.Stolen = max(s.SlowestSync, other.SlowestSync), max(s.Stolen, other.Stolen)
	if s.Stages == nil {
		s.Stages = map[string]Stage{}
	}
	for name, stage := range other.Stages {
		s.Stages[name] = Stage{Busy: max(s.Stages[name].Busy, stage.Busy), SlowestMS: max(s.Stages[name].SlowestMS, stage.SlowestMS)}
	}
}

// stagesOf returns each stage's mean busy share, and its slowest piece of work.
// It cannot go by steps, each of which has the worst of two seconds.
func stagesOf(seconds []Strain) map[string]Stage {
	all := map[string]Stage{}
	for _, second := range seconds {
		for name, stage := range second.Stages {
			all[name] = Stage{Busy: all[name].Busy + stage.Busy/float64(len(seconds)), SlowestMS: max(all[name].SlowestMS, stage.SlowestMS)}
		}
	}
	return all
}

// slowestStage leaves out snapshots, for which no report waits, and commits, which include the log.
func (s *Step) slowestStage() (slowest string) {
	for _, name := range slices.Sorted(maps.Keys(s.Stages)) {
		if name != "snapshot" && name != "commit" && s.Stages[name].SlowestMS > s.Stages[slowest].SlowestMS {
			slowest = name
		}
	}
	return slowest
}

func (r *Report) writeStrain(w io.Writer) {
	if len(r.Stages) > 0 {
		fmt.Fprintln(w, "\nTHE LEADER'S STAGE\tBUSY\tSLOWEST MS")
	}
	for _, name := range slices.Sorted(maps.Keys(r.Stages)) {
		fmt.Fprintf(w, "%s\t%.0f%%\t%s\n", name, 100*r.Stages[name].Busy, Figure(r.Stages[name].SlowestMS))
	}
	slow := slices.DeleteFunc(slices.Clone(r.Series), func(s Step) bool { return s.HeartbeatP99MS < slowMS })
	if len(slow) == 0 {
		return
	}
	slices.SortStableFunc(slow, func(a, b Step) int { return cmp.Compare(b.HeartbeatP99MS, a.HeartbeatP99MS) })
	fmt.Fprintf(w, "\nThe heartbeats' p99 reached %d ms in %d of %d steps. The worst:\n", slowMS, len(slow), len(r.Series))
	fmt.Fprintln(w, "AT S\tP99 MS\tSTORES LATE MS\tSLOWEST SYNC MS\tSLOWEST STAGE\tITS MS\tITS BUSY\tSTOLEN CORE-S")
	for _, s := range slow[:min(len(slow), mostExplained)] {
		name := s.slowestStage()
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%.0f%%\t%s\n", Figure(s.FromS), Figure(s.HeartbeatP99MS), Figure(s.StoresLatenessP99MS), Figure(s.SlowestSyncMS),
			name, Figure(s.Stages[name].SlowestMS), 100*s.Stages[name].Busy, Figure(s.StolenCoreS))
	}
}
