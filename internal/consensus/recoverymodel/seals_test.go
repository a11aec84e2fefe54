package recoverymodel

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
)

// This is a second, coarser model, of the seals that a clean stop leaves. A seal goes wrong only after
// four or more restarts, which the first model cannot reach. So here Raft is one step, in which a
// majority commits an entry, and so are an attempt's rounds, though the last may be cut short.
// That hides nothing from witnesses: the round before the last already tells them of the fence.

// sealedDisk is what a restart can bring back.
type sealedDisk struct {
	term, log uint8
	// seal is the seal's term, or 0 for none, and named are its witnesses.
	seal  uint8
	named set
	// unspent are the witnesses of a seal that was left since the last fence. It outlasts a crash, as a copy of the seal does.
	unspent set
	// earlier is the highest term that each replica's earlier incarnations asked for, and latest its present one.
	earlier, latest [maxReplicas]uint8
}

type sealingReplica struct {
	sealedDisk
	fence uint8 // 0 until it is fenced
	// current says that it was fenced as a member of the current set, or has caught up since.
	current bool
	// trusted says that the operator has vouched for this incarnation, and crashed which witnesses could not testify then.
	trusted bool
	crashed set
	remembering
	// The rest is known to the checker only. lastFence is that of its last incarnation to be fenced.
	damaged   bool
	lastFence uint8
	kept      sealedDisk
	// witnessed is each replica's last first fence for which an incarnation of this one answered.
	witnessed [maxReplicas]uint8
}

type sealingState struct {
	replicas                     [maxReplicas]sealingReplica
	committed, restarts, attempt uint8
	// bySeal counts the attempts that needed a seal.
	bySeal, byMemo uint8
	violation      uint8
}

var sealViolations = []string{
	"", "a stale seal is believed", "a committed entry is in no answer", "a fence is not above an earlier one", "a fenced witness has forgotten a fence",
	"a stale memo is believed",
}

// sealRule is the real rule, less the parts that are set.
type sealRule struct {
	anyWitness    bool // a bare majority vouches, whichever it is
	trustSealed   bool // a witness that is itself only sealed cannot be an old copy
	anySealed     bool // no named witness need be proved in turn
	keepForgotten bool // a witness that may have lost its disk vouches as if it had not
	keepSeal      bool // a seal outlasts the start
	keepProved    bool // a witness whose own seal was proved keeps the testimony that came with it
	dropOwn       bool // a proved witness takes over only the others' testimony
	fewSources    bool // it takes over from however few
	unprovedHeir  bool // a witness takes over though its own seal was not proved
	wordIsSeal    bool // a replica that is vouched for inherits testimony, as one with a proved seal does
	pastWitnesses bool // a replica goes on by the operator's word, unseen by a witness that can still testify
	othersPass    bool // only the replica that was vouched for waits for its witnesses
	forgetAny     bool // witnesses forget an incarnation that stopped cleanly, though it was fenced
}

type sealModel struct {
	sealRule
	memoRule
	size               int
	restarts, attempts uint8
	// checkMemory holds witnesses to what the argument needs of them, which fails many steps before a seal goes wrong.
	checkMemory bool
	// vouching lets an operator vouch for any disk that has lost nothing. Fewer recoveries then rest on seals.
	vouching bool
}

func (m sealModel) quorum() int { return m.size/2 + 1 }

// subsets calls f with every set of replicas that has n members or more.
func (m sealModel) subsets(n int, f func(set)) {
	for s := range set(1 << m.size) {
		if s.size() >= n {
			f(s)
		}
	}
}

func (s set) members(yield func(int) bool) {
	for s != 0 && yield(bits.TrailingZeros8(uint8(s))) {
		s &= s - 1
	}
}

// currentAmong returns the answerers whose disks are proved current.
func (m sealModel) currentAmong(s *sealingState, answered set) (current set) {
	for i := range answered.members {
		if r := &s.replicas[i]; r.current || r.seal != 0 {
			current |= 1 << i
		}
	}
	for before := set(0); before != current; {
		before = current
		for i := range current.members {
			if !s.replicas[i].current && !m.vouched(s, i, answered, current) {
				current &^= 1 << i
			}
		}
	}
	return current
}

func (m sealModel) vouched(s *sealingState, i int, answered, current set) bool {
	var witnesses, trusted set
	for j := range (testifying(s, answered) &^ (1 << i)).members {
		if w := &s.replicas[j]; w.earlier[i] <= s.replicas[i].seal {
			witnesses |= 1 << j
			if w.fence != 0 || current.has(j) || m.anySealed {
				trusted |= 1 << j
			}
		}
	}
	named := s.replicas[i].named
	reached := named&^witnesses == 0 || witnesses.size() >= m.quorum() && named&trusted != 0 || m.anyWitness && witnesses.size()+1 >= m.quorum()
	return reached && m.meetEveryMajority(s, witnesses)
}

func testifying(s *sealingState, answered set) (some set) {
	for j := range answered.members {
		if w := &s.replicas[j]; w.fence != 0 || w.seal != 0 {
			some |= 1 << j
		}
	}
	return some
}

func (m sealModel) meetEveryMajority(s *sealingState, witnesses set) bool {
	sealed := 0
	for j := range witnesses.members {
		if s.replicas[j].fence == 0 && !m.trustSealed {
			sealed++
		}
	}
	return witnesses.size()-min(sealed, max((m.size-1)/2-1, 0)) > m.size-1-m.quorum()
}

// rebuild gives replica i, at its first fence, its testimony of j.
func (m sealModel) rebuild(s *sealingState, i, j int, answered, current set, fence uint8) {
	r, other := &s.replicas[i], &s.replicas[j]
	sources := testifying(s, answered) &^ (1<<i | 1<<j)
	switch {
	case m.keepForgotten, m.keepProved && current.has(i):
	case current.has(j) && !other.current:
		r.earlier[j], r.latest[j] = other.seal, fence
	case answered.has(j) && other.fence != 0:
		r.earlier[j], r.latest[j] = other.fence, other.fence
	case m.size == 5 && (current.has(i) || m.unprovedHeir) && (m.meetEveryMajority(s, sources) || m.fewSources):
		if m.dropOwn {
			r.earlier[j], r.latest[j] = 0, 0
		}
		for k := range sources.members {
			r.earlier[j], r.latest[j] = max(r.earlier[j], s.replicas[k].earlier[j]), max(r.latest[j], s.replicas[k].latest[j])
		}
	default:
		r.earlier[j], r.latest[j] = fence, fence
	}
}

func (m sealModel) successors(s sealingState, next func(sealingState)) {
	m.subsets(m.quorum(), func(some set) {
		m.commit(s, some, next)
		for i := range some.members {
			m.recover(s, i, some, next)
		}
	})
	for i := range m.size {
		m.restart(s, i, next)
		if r := &s.replicas[i]; m.vouching && !r.current && !r.damaged && !r.trusted {
			n := s
			n.replicas[i].trusted, n.replicas[i].crashed = true, r.unspent&^testifying(&s, r.unspent)
			next(n)
		}
	}
}

// commit has fenced replicas elect a leader and commit its entry, which ends their recovery.
func (m sealModel) commit(s sealingState, majority set, next func(sealingState)) {
	var term uint8
	for i := range majority.members {
		if s.replicas[i].fence == 0 {
			return
		}
		term = max(term, s.replicas[i].term)
	}
	if term < s.committed {
		return // recover checks that none can be fenced below it
	}
	s.committed = term
	for i := range majority.members {
		r := &s.replicas[i]
		r.term, r.log, r.current, r.damaged = term, term, true, false
		m.writeMemo(r)
	}
	next(s)
}

func (m sealModel) recover(s sealingState, i int, answered set, next func(sealingState)) {
	// One that is fenced tries again if it has found no leader.
	again := s.replicas[i].fence != 0
	if again && s.replicas[i].log >= s.replicas[i].fence || s.attempt == m.attempts {
		return
	}
	proved := m.currentAmong(&s, answered)
	current := proved
	for j := range answered.members {
		// A word counts only if each witness of that replica's last seal sees this attempt, or has crashed.
		if r := &s.replicas[j]; r.trusted && (m.seenByWitnesses(r, answered|r.crashed) || m.pastWitnesses || m.othersPass && j != i) {
			current |= 1 << j
		}
	}
	remembered := m.rememberedAmong(&s, answered)
	everyone := answered.size() >= enoughWhole(m.size)
	if (current|remembered).size() < m.quorum() && !everyone {
		return
	}
	if current.size() < m.quorum() && !everyone {
		s.byMemo = 1
	}
	s.attempt++
	var fence, log uint8
	for j := range answered.members {
		r := &s.replicas[j]
		fence, log = max(fence, r.term+1), max(log, r.log)
		if proved.has(j) && !r.current && r.seal < r.lastFence {
			s.violation = 1
		}
		if remembered.has(j) && !r.current && r.memo.overtaken {
			s.violation = 5
		}
	}
	if m.wordIsSeal {
		proved = current
	}
	ask := func(s *sealingState, j int) {
		s.replicas[j].term, s.replicas[j].latest[i] = fence, fence
		m.sight(s, j, i, fence)
	}
	for j := range answered.members {
		cutShort := s
		ask(&cutShort, j)
		next(cutShort)
	}
	for j := range answered.members {
		ask(&s, j)
	}
	r := &s.replicas[i]
	for j := range m.size {
		if s.replicas[j].lastFence >= fence {
			s.violation = 3
		} else if j != i && !again {
			m.rebuild(&s, i, j, answered, proved, fence)
			if m.checkMemory && max(r.earlier[j], r.latest[j]) < r.witnessed[j] {
				s.violation = 4
			}
			if m.checkMemory && answered.has(j) {
				s.replicas[j].witnessed[i] = fence
			}
		}
	}
	if log < s.committed {
		s.violation = 2
	}
	if current.has(i) && !everyone {
		s.bySeal = 1
	}
	m.fenceMemo(r, fence, again || remembered.has(i))
	r.fence, r.lastFence, r.current = fence, fence, current.has(i)
	r.seal, r.named, r.unspent, r.earlier[i], r.latest[i] = 0, 0, 0, 0, 0
	next(s)
}

// start begins a new incarnation of replica i on a disk.
func (m sealModel) start(s sealingState, i int, disk sealedDisk) sealingState {
	r := &s.replicas[i]
	r.sealedDisk, r.fence, r.current, r.trusted, r.crashed = disk, 0, false, false, 0
	for j := range m.size {
		for _, d := range []*sealedDisk{&s.replicas[j].sealedDisk, &s.replicas[j].kept, &s.replicas[j].leftDisk} {
			d.earlier[i], d.latest[i] = max(d.earlier[i], d.latest[i]), 0
		}
	}
	return s
}

// stopCleanly restarts replica i with each seal that it may leave, and keeps a copy of that disk.
func (m sealModel) stopCleanly(s sealingState, i int, next func(sealingState)) {
	m.subsets(m.quorum()-1, func(named set) {
		r := s.replicas[i]
		if r.current && !named.has(i) && (named.size() == m.quorum()-1 || m.memos && m.size == 3) {
			r.seal, r.named, r.unspent = max(r.fence, r.log), named, named
		} else if r.seal == 0 || r.named != named {
			return
		}
		n := s
		if r.fence == 0 || m.forgetAny {
			// Its seal says that it was never fenced, so every witness may forget it.
			for j := range m.size {
				n.replicas[j].latest[i], n.replicas[j].kept.latest[i], n.replicas[j].leftDisk.latest[i] = 0, 0, 0
			}
		}
		n = m.start(n, i, r.sealedDisk)
		if r.kept.seal != 0 {
			next(n)
		}
		n.replicas[i].kept = n.replicas[i].sealedDisk
		next(n)
	})
}

func (m sealModel) restart(s sealingState, i int, next func(sealingState)) {
	if s.restarts == m.restarts {
		return
	}
	s.restarts++
	sameDisk := func(n sealingState) { m.passMemoOn(n, i, next) }
	m.stopCleanly(s, i, sameDisk)
	r := s.replicas[i]
	crashed := sealedDisk{term: r.term, log: r.log, unspent: r.unspent}
	if m.keepSeal {
		crashed, crashed.term, crashed.log = r.kept, r.term, r.log
	}
	sameDisk(m.start(s, i, crashed))
	s.replicas[i].damaged = true
	damaged := 0
	for _, other := range s.replicas {
		if other.damaged {
			damaged++
		}
	}
	if damaged < m.size-m.size/2 {
		next(m.forgetMemo(m.start(s, i, sealedDisk{}), i))
		next(m.forgetMemo(m.start(s, i, r.kept), i))
		m.goBack(s, i, crashed, next)
	}
}

// beginnings are a serving cluster, after any number of its replicas have stopped cleanly.
func (m sealModel) beginnings() []sealingState {
	serving := sealingState{committed: 1}
	for i := range m.size {
		serving.replicas[i] = sealingReplica{sealedDisk: sealedDisk{term: 1, log: 1}, fence: 1, lastFence: 1, current: true}
		m.writeMemo(&serving.replicas[i])
	}
	all := []sealingState{serving}
	for i, from := 0, 0; i < m.size; i++ {
		last := all[from:]
		from = len(all)
		for _, s := range last {
			m.stopCleanly(s, i, func(n sealingState) { all = append(all, n) })
		}
	}
	return all
}

// search visits every reachable state, or stops at the first violation.
func (m sealModel) search() (r result) {
	seen, stack := map[uint64]struct{}{}, m.beginnings()
	var scratch sealingState
	for len(stack) > 0 && r.violation == "" {
		s := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		r.count(&s)
		m.successors(s, func(n sealingState) {
			scratch = n
			key := xxhash.Sum64(raw(&scratch))
			if _, ok := seen[key]; !ok {
				seen[key] = struct{}{}
				stack = append(stack, n)
			}
		})
	}
	return r
}

func (r *result) count(s *sealingState) {
	r.states, r.recoveries, r.violation = r.states+1, r.recoveries+int(s.bySeal), sealViolations[s.violation]
	r.byMemo += int(s.byMemo)
}

// wander takes seeded random walks, which go deeper than a search can. Restarts far outnumber
// the other steps, so it first draws whether to take one.
func (m sealModel) wander(walks int) (r result) {
	random, beginnings := rand.New(rand.NewPCG(1, 1)), m.beginnings()
	var steps [2][]sealingState
	for ; walks > 0 && r.violation == ""; walks-- {
		s := beginnings[random.IntN(1+random.IntN(len(beginnings)))]
		for step := 0; step < 60 && r.violation == ""; step++ {
			steps[0], steps[1] = steps[0][:0], steps[1][:0]
			m.successors(s, func(n sealingState) {
				if n.violation != 0 {
					r.count(&n)
				} else if n != s {
					steps[n.restarts-s.restarts] = append(steps[n.restarts-s.restarts], n)
				}
			})
			kind := steps[0]
			if len(kind) == 0 || random.IntN(3) == 0 {
				kind = steps[1]
			}
			if len(kind) == 0 || r.violation != "" {
				break
			}
			s = kind[random.IntN(len(kind))]
			r.count(&s)
		}
	}
	return r
}

func TestSeals(t *testing.T) {
	t.Parallel()
	r := sealModel{size: *replicasFlag, restarts: uint8(*sealRestartsFlag), attempts: uint8(*termsFlag), vouching: true}.search()
	t.Logf("%d states", r.states)
	require.Empty(t, r.violation)
	require.NotZero(t, r.recoveries)
}

func TestSealsOnRandomWalks(t *testing.T) {
	for size := 2; size <= maxReplicas; size++ {
		for _, vouching := range []bool{false, true} {
			t.Run(fmt.Sprint(size, " vouching=", vouching), func(t *testing.T) {
				t.Parallel()
				r := sealModel{size: size, restarts: 60, attempts: 60, checkMemory: true, vouching: vouching}.wander(*walksFlag)
				t.Logf("%d steps", r.states)
				require.Empty(t, r.violation)
			})
		}
	}
}

func TestWeakerSealsFail(t *testing.T) {
	for name, m := range map[string]sealModel{
		"any witness":       {sealRule: sealRule{anyWitness: true}, size: 3},
		"forgetful witness": {sealRule: sealRule{keepForgotten: true}, size: 3},
		"seal used twice":   {sealRule: sealRule{keepSeal: true}, size: 3},
		"a proved witness that keeps its testimony": {sealRule: sealRule{keepProved: true}, size: 3},
		"a fenced incarnation forgotten":            {sealRule: sealRule{forgetAny: true}, size: 3},
		"two old copies":                            {sealRule: sealRule{trustSealed: true}, size: 5},
		"an unproved copy too":                      {sealRule: sealRule{anySealed: true}, size: 5},
		"an heir that asks nobody":                  {sealRule: sealRule{keepProved: true}, size: 5, checkMemory: true},
		"an heir that asks too few":                 {sealRule: sealRule{fewSources: true}, size: 5, checkMemory: true},
		"an heir that drops its own testimony":      {sealRule: sealRule{dropOwn: true}, size: 5, checkMemory: true},
		"a word taken for a proved seal":            {sealRule: sealRule{wordIsSeal: true}, vouching: true, size: 5, checkMemory: true},
		"a word that passes a witness by":           {sealRule: sealRule{pastWitnesses: true}, vouching: true, size: 3},
		"a word that others take unwitnessed":       {sealRule: sealRule{othersPass: true}, vouching: true, size: 3},
		"an unproved heir":                          {sealRule: sealRule{unprovedHeir: true}, size: 5, checkMemory: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.restarts, m.attempts = 60, 60
			r := m.wander(200_000)
			t.Logf("%s after %d steps", r.violation, r.states)
			require.NotEmpty(t, r.violation)
		})
	}
}
