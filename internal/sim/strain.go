package sim

import (
	"strings"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/report"
)

// strains gathers what the replicas and their machines say of each second, by Unix time.
type strains struct {
	seconds map[int64]*report.Strain
	// followed has the last second in which each replica was seen not to lead.
	followed map[uint64]int64
	// stolen is the total at the last look, or negative before the first.
	stolen time.Duration
	// pieces has how long the pieces of work took, by phase, and earlier each replica's last status.
	pieces  measure.Totals
	earlier map[uint64]*quarryv1.StatusResponse
}

func newStrains() strains {
	return strains{seconds: map[int64]*report.Strain{}, followed: map[uint64]int64{}, stolen: -1, pieces: measure.Totals{}, earlier: map[uint64]*quarryv1.StatusResponse{}}
}

func (s *strains) at(unix int64) *report.Strain {
	if s.seconds[unix] == nil {
		s.seconds[unix] = new(report.Strain)
	}
	return s.seconds[unix]
}

// noteStatus takes any replica's syncs, since a commit needs a majority's, and the stages of the one that leads.
func (s *strains) noteStatus(status *quarryv1.StatusResponse) {
	for _, sync := range status.GetSlowestSyncs() {
		s.at(sync.GetUnixSeconds()).Include(&report.Strain{SlowestSync: micros(sync.GetMicros())})
	}
	if status.GetLeader() != status.GetId() {
		s.followed[status.GetId()] = time.Now().Unix()
		return
	}
	for _, stage := range status.GetStages() {
		for _, second := range stage.GetSeconds() {
			if second.GetUnixSeconds() < s.followed[status.GetId()] {
				continue // A new leader's history goes back to when it followed.
			}
			figures := report.Stage{Busy: micros(second.GetBusyMicros()).Seconds(), SlowestMS: report.Millis(micros(second.GetSlowestMicros()))}
			s.at(second.GetUnixSeconds()).Include(&report.Strain{Stages: map[string]report.Stage{stage.GetName(): figures}})
		}
	}
}

// notePieces counts the work that a replica has done since its last status, if it counts and the leader has not changed.
func (s *strains) notePieces(status *quarryv1.StatusResponse, counts bool) {
	earlier := s.earlier[status.GetId()]
	s.earlier[status.GetId()] = status
	if !counts || earlier == nil || earlier.GetTerm() != status.GetTerm() || len(earlier.GetStages()) != len(status.GetStages()) {
		return
	}
	leads := status.GetLeader() == status.GetId()
	if leads {
		addSince(s.pieces.Of(report.InLeader), earlier.GetReportLatency(), status.GetReportLatency())
	}
	for i, stage := range status.GetStages() {
		switch name, _, _ := strings.Cut(stage.GetName(), "-"); {
		case leads:
			addSince(s.pieces.Of(measure.Metric(name)), earlier.GetStages()[i].GetPieces(), stage.GetPieces())
		case name == "log":
			addSince(s.pieces.Of(report.FollowersLog), earlier.GetStages()[i].GetPieces(), stage.GetPieces())
		}
	}
}

// addSince spreads what each bucket has gained evenly between its bounds. The last has only its lower one.
func addSince(h *measure.Histogram, earlier, now []*quarryv1.LatencyBucket) {
	const parts = 8
	var lower time.Duration
	for i, bucket := range now[:min(len(earlier), len(now))] {
		upper := lower
		if i < len(now)-1 {
			upper = micros(bucket.GetUpperMicros())
		}
		// A count that has fallen is a new process's.
		gained := max(bucket.GetCount(), earlier[i].GetCount()) - earlier[i].GetCount()
		for part := range uint64(parts) {
			if share := (gained + part) / parts; share > 0 {
				h.Add(lower+(upper-lower)*time.Duration(part+1)/parts, share)
			}
		}
		lower = upper
	}
}

// noteStolen takes what hosts have withheld from the replicas' machines so far, and charges its growth to the second that is mostly over.
func (s *strains) noteStolen(total time.Duration) {
	if s.stolen >= 0 {
		s.at(time.Now().Add(-statusPeriod / 2).Unix()).Stolen += total - s.stolen
	}
	s.stolen = total
}

func micros(count int64) time.Duration { return time.Duration(count) * time.Microsecond }
