package recoverymodel

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// This adds memos to the model of seals. A memo follows its disk exactly, so on one machine it is never wrong.
// It goes stale if its replica runs elsewhere, and later goes back to the folder and the memory that it left.

type memo struct {
	// line names the processes that have passed it on, and term is 0 until one of them has recovered.
	line, term uint8
	// knows says that seen is complete.
	knows bool
	seen  [maxReplicas]sighting
	// overtaken is known to the checker only: another line has been fenced since.
	overtaken bool
}

// sighting is the highest fence that one line of a replica has asked for, and that any other has.
type sighting struct{ line, term, others uint8 }

type remembering struct {
	memo memo
	// left and leftDisk are on a machine that the replica has moved from.
	left     memo
	leftDisk sealedDisk
}

// memoRule is the real rule, less the parts that are set, and the circumstances.
type memoRule struct {
	memos bool
	// movers is how many replicas can move and go back.
	movers int

	unsupported      bool // a memo counts without the others' support
	pastSeal         bool // it counts though the witnesses of the last seal are silent
	anyWitnessAnswer bool // they answer, but need not support it
	noFloor          bool // a replica that starts without one supports all others
	keepUnsupported  bool // one that was fenced without support keeps its memo
}

// seenByWitnesses reports whether a copy of a replica's sealed folder could never be believed after an attempt.
// A seal that names all the others needs each of them, so any will do.
func (m sealModel) seenByWitnesses(r *sealingReplica, answered set) bool {
	return r.unspent&^answered == 0 || r.unspent.size() >= m.quorum()
}

// rememberedAmong returns the answerers whose memos count.
func (m sealModel) rememberedAmong(s *sealingState, answered set) (remembered set) {
	for i := range answered.members {
		r, supporters := &s.replicas[i], set(0)
		for j := range (answered &^ (1 << i)).members {
			w := &s.replicas[j].memo
			if seen := w.seen[i]; w.knows && seen.others <= r.memo.term && (seen.line == r.memo.line || seen.term <= r.memo.term) {
				supporters |= 1 << j
			}
		}
		supported := supporters.size()+1 >= m.quorum() || m.unsupported
		witnessed := m.seenByWitnesses(r, supporters) || m.pastSeal || m.anyWitnessAnswer && m.seenByWitnesses(r, answered)
		if r.memo.term != 0 && supported && witnessed {
			remembered |= 1 << i
		}
	}
	return remembered
}

// sight has a replica note the fence that another asks for.
func (m sealModel) sight(s *sealingState, witness, asker int, fence uint8) {
	seen, line := &s.replicas[witness].memo.seen[asker], s.replicas[asker].memo.line
	switch {
	case !m.memos:
	case seen.line == line:
		seen.term = max(seen.term, fence)
	default:
		*seen = sighting{line: line, term: fence, others: max(seen.others, seen.term)}
	}
}

func (m sealModel) fenceMemo(r *sealingReplica, fence uint8, complete bool) {
	if !m.memos {
		return
	}
	if !complete && (!m.keepUnsupported || !r.memo.knows) {
		r.memo.term = 0
		for j := range m.size {
			if r.memo.seen[j] = (sighting{}); !m.noFloor {
				r.memo.seen[j].others = fence
			}
		}
	}
	r.memo.knows, r.left.overtaken = true, r.left.term != 0
}

// writeMemo follows a commit, which has brought the replica up to date.
func (m sealModel) writeMemo(r *sealingReplica) {
	if m.memos {
		r.memo.term, r.memo.knows, r.memo.overtaken = r.log, true, false
	}
}

func (m sealModel) forgetMemo(s sealingState, i int) sealingState {
	if m.memos {
		s.replicas[i].memo = memo{line: s.restarts}
	}
	return s
}

// passMemoOn follows a start on the same disk: in the same boot, in another, or on another machine.
func (m sealModel) passMemoOn(s sealingState, i int, next func(sealingState)) {
	next(m.forgetMemo(s, i))
	r := &s.replicas[i]
	if r.memo.term == 0 {
		return
	}
	next(s)
	if i < m.movers {
		r.left, r.leftDisk = r.memo, r.sealedDisk
		next(m.forgetMemo(s, i))
	}
}

// goBack starts a replica on the machine that it left. It could go back to this one in turn.
func (m sealModel) goBack(s sealingState, i int, present sealedDisk, next func(sealingState)) {
	r := &s.replicas[i]
	if r.left.term == 0 {
		return
	}
	disk := r.leftDisk
	r.memo, r.left, r.leftDisk = r.left, r.memo, present
	next(m.start(s, i, disk))
}

func TestMemosOnRandomWalks(t *testing.T) {
	for size := 2; size <= maxReplicas; size++ {
		for name, m := range map[string]sealModel{
			"beside an operator": {memoRule: memoRule{memos: true}, vouching: true},
			"one replica moves":  {memoRule: memoRule{memos: true, movers: 1}},
		} {
			t.Run(fmt.Sprint(size, " ", name), func(t *testing.T) {
				t.Parallel()
				m.size, m.restarts, m.attempts, m.checkMemory = size, 60, 60, true
				r := m.wander(*walksFlag)
				t.Logf("%d steps, %d of them after a memo was needed", r.states, r.byMemo)
				require.Empty(t, r.violation)
				require.True(t, r.byMemo > 0 || size%2 == 0, "no recovery needed a memo")
			})
		}
	}
}

func TestWeakerMemosFail(t *testing.T) {
	for name, m := range map[string]sealModel{
		"no support":                    {memoRule: memoRule{unsupported: true, movers: 1}, size: 3},
		"past a seal's witness":         {memoRule: memoRule{pastSeal: true}, size: 3},
		"a supporter that forgot":       {memoRule: memoRule{noFloor: true, movers: 1}, size: 3},
		"a witness that only answers":   {memoRule: memoRule{anyWitnessAnswer: true, movers: 1}, size: 3},
		"a memo that was not supported": {memoRule: memoRule{keepUnsupported: true, movers: 1}, size: 3},
		// This is the limit of the real rule.
		"a move that is vouched for": {memoRule: memoRule{movers: 1}, vouching: true, size: 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.memos, m.restarts, m.attempts = true, 60, 60
			r := m.wander(200_000)
			t.Logf("%s after %d steps", r.violation, r.states)
			require.NotEmpty(t, r.violation)
		})
	}
}
