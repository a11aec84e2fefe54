package raftsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/consensus/disk/memdisk"
)

const mostMachines = 7

// act is what happens to one replica in a scene, in the order of the fields.
type act struct {
	stop    string // "", "stop" or "kill"
	machine string // "", "reboot", "move", or a loss: "empty", "blank", or the way back, "machine", "folder" or "return"
	from    int    // the scene whose copy it goes back to
	release string // "", "upgrade" or "downgrade"
	meets   bool
	word    string // "", "vouch" or "trust"
}

type scene struct {
	id   int
	acts [mostMachines]act
	// cutFirst cuts the others off before the stops, and hurry ends the scene as soon as one that started is fenced.
	cutFirst, hurry bool
	// apart are two replicas that cannot reach each other, unless they are the same.
	apart  [2]int
	change change
}

// change is one of members, which the leader of the group is asked for.
type change struct {
	kind             string // "", "add", "add a learner", "remove" or "replace"
	joining, leaving int
	// lasts is how long the scene goes on after the request.
	lasts time.Duration
	// splits has the network split as the leader commits a change of voters. Only those with it hear of that.
	splits     bool
	withLeader [mostMachines]bool
}

type machineCopy struct {
	scene int
	leftMachine
	// left says that the replica moved away from it, so its memory is still there.
	left            bool
	runsLastRelease bool
}

type stage struct {
	*world
	cast
	*tally
	copies [mostMachines][]machineCopy
	// holders were in the last group that committed, in scene heldAt.
	holders [mostMachines]bool
	heldAt  int
	// memberships are those that have served, oldest first.
	memberships []core.Membership
	// fewestVoters is the least that there have been, or may be once the changes that were asked for are made.
	fewestVoters int
	// committedTerms has the term of each entry that a leader has called committed, and senders the leader of each term.
	committedTerms, senders map[uint64]uint64
	// hasSplitAtACommit says that some voters may have missed the end of a change.
	hasSplitAtACommit bool
	// isCut, if set, loses a message at the moment that it is sent.
	isCut func(core.Message) bool
}

type sceneFailure string

// quietTB turns a failure into a panic, so that a story can be played again.
type quietTB struct {
	testing.TB
	cleanup func()
}

func (*quietTB) Helper()                      {}
func (*quietTB) Logf(string, ...any)          {}
func (q *quietTB) Cleanup(f func())           { q.cleanup = f }
func (*quietTB) Fatalf(f string, args ...any) { panic(sceneFailure(fmt.Sprintf(f, args...))) }

// play takes scenes from next until it has none, and returns what went wrong.
func (c cast) play(t *testing.T, seed uint64, counts *tally, next func(*stage) *scene) (failure string) {
	tb := &quietTB{TB: t}
	defer func() {
		if cause := recover(); cause != nil {
			failure = fmt.Sprint(cause)
		}
		tb.cleanup()
	}()
	s := &stage{world: newEmptyWorld(tb, seed), cast: c, tally: counts, fewestVoters: c.voters, committedTerms: map[uint64]uint64{}, senders: map[uint64]uint64{}}
	s.open()
	for c := next(s); c != nil; c = next(s) {
		s.perform(c)
	}
	return ""
}

func (s *stage) open() {
	s.keepsMemory, s.keepsMemberFiles, s.startsOnLastRelease = true, true, s.upgrades
	s.network.hold = s.observe
	s.found(s.voters)
	s.awaitServing(s.replicas...)
	for range s.learners {
		s.join(true)
	}
	for range s.spares {
		s.addReplica()
	}
	s.commitIn(0, s.replicas)
}

// observe also catches a leader that clients never hear from, and its empty entries.
func (s *stage) observe(m core.Message, _ func()) (lost bool) {
	if m.Raft.GetType() == pb.MsgApp {
		s.agree("leader of term", s.senders, m.Raft.GetTerm(), m.From)
		if m.Raft.GetIndex() <= m.Raft.GetCommit() && m.Raft.GetIndex() > 0 {
			s.agree("term of the committed entry", s.committedTerms, m.Raft.GetIndex(), m.Raft.GetLogTerm())
		}
	}
	return s.isCut != nil && s.isCut(m)
}

// commitIn has the leaders of a group write, and notes who holds what they commit.
func (s *stage) commitIn(scene int, group []*replica) {
	acks := s.oracle.acks
	for range 3 {
		for _, r := range group {
			if r.leads() {
				s.write(r)
			}
		}
		s.run(10 * ms)
	}
	if s.oracle.acks == acks {
		return
	}
	s.heldAt = scene
	s.commits++
	for i, r := range s.replicas {
		s.holders[i] = slices.Contains(group, r) && r.serving()
	}
	if leader := leaderOf(group); leader != nil {
		s.noteMembers(leader.process.core.Membership())
	}
}

func (s *stage) noteMembers(m core.Membership) {
	if n := len(s.memberships); n == 0 || m.Version > s.memberships[n-1].Version {
		s.memberships = append(s.memberships, m)
		s.changes += min(n, 1)
	}
}

func leaderOf(group []*replica) *replica {
	if i := slices.IndexFunc(group, (*replica).leads); i >= 0 {
		return group[i]
	}
	return nil
}

func (r *replica) memberIn(m core.Membership) (member core.Member, found bool) {
	if i := slices.IndexFunc(m.Members, func(member core.Member) bool { return member.Address == r.address }); i >= 0 {
		return m.Members[i], true
	}
	return member, false
}

func (r *replica) votesIn(m core.Membership) bool {
	member, found := r.memberIn(m)
	return found && !member.Learner
}

// isLearnerForGood says that the promise holds whatever becomes of its disk.
func (s *stage) isLearnerForGood(r *replica) bool {
	return s.spares == 0 && slices.Index(s.replicas, r) >= s.voters
}

// keepsPromise reports whether the disks that are old, with any more, are few enough among so many voters.
// A removed replica never catches up, so its old disk counts for good.
func (s *stage) keepsPromise(voters int, more ...*replica) bool {
	old := 0
	for _, r := range s.replicas {
		if (r.damaged || slices.Contains(more, r)) && !s.isLearnerForGood(r) {
			old++
		}
	}
	return 2*old < voters || s.halfMayBeOld && 2*old == voters
}

// mayGoBack mostly waits for the end of the upgrade, since the last release loses writes by its own rule. A copy may still run it.
func (s *stage) mayGoBack(r *replica) bool {
	midway := slices.ContainsFunc(s.replicas, func(other *replica) bool { return other.runsLastRelease && !other.damaged })
	return s.keepsPromise(s.fewestVoters, r) && (!midway || s.goesBackMidway)
}

func (s *stage) cutOffThoseAway(c *scene) {
	s.reconnect()
	for i, r := range s.replicas {
		if !c.acts[i].meets {
			s.isolate(r)
		}
	}
	if x, y := s.replicas[c.apart[0]], s.replicas[c.apart[1]]; x != y {
		s.network.cut[[2]*replica{x, y}], s.network.cut[[2]*replica{y, x}] = true, true
	}
}

func (s *stage) perform(c *scene) {
	if c.cutFirst {
		s.cutOffThoseAway(c)
	}
	var stopping []*replica
	for i, r := range s.replicas {
		switch c.acts[i].stop {
		case "stop":
			stopping = append(stopping, r)
		case "kill":
			r.kill()
		}
	}
	s.stopAll(true, stopping...)
	for i, r := range s.replicas {
		s.changeMachine(c, i, r)
		s.changeRelease(c.acts[i].release, r)
	}
	s.run(2 * ms)
	s.cutOffThoseAway(c)
	group := s.meet(c)
	if !c.hurry {
		s.changeMembers(c.change, group)
		s.commitIn(c.id, group)
	}
}

// meet starts the group, and gives it time to serve.
func (s *stage) meet(c *scene) (group []*replica) {
	var started []*replica
	for i, r := range s.replicas {
		if !c.acts[i].meets {
			continue
		}
		if group = append(group, r); r.process == nil {
			r.trustsDisk, started = c.acts[i].word == "trust" && !r.damaged, append(started, r)
			r.start()
			r.trustsDisk = false
		}
	}
	isFenced := func(r *replica) bool { return r.process != nil && r.process.fenced }
	members := s.memberships[len(s.memberships)-1]
	isAwaited := func(r *replica) bool { _, isMember := r.memberIn(members); return isMember && !r.serving() }
	settled := func() bool {
		return c.hurry && slices.ContainsFunc(started, isFenced) || leaderOf(group) != nil && !slices.ContainsFunc(group, isAwaited)
	}
	if s.runUntil(400*ms, settled) {
		return group
	}
	for i, r := range s.replicas {
		if p := r.process; c.acts[i].word == "vouch" && c.acts[i].meets && !r.damaged && p != nil {
			p.do(func() { p.core.Vouch(func(string, error) {}) })
		}
	}
	s.runUntil(700*ms, settled)
	return group
}

func (s *stage) changeMachine(c *scene, i int, r *replica) {
	a := c.acts[i]
	if a.machine != "" {
		r.kill()
	}
	s.copies[i] = append(s.copies[i], machineCopy{c.id, leftMachine{r.disk.Copy(), r.memberFile, r.memory}, a.machine == "move", r.runsLastRelease})
	at := slices.IndexFunc(s.copies[i], func(m machineCopy) bool { return m.scene == a.from })
	switch {
	case a.machine == "reboot", a.machine == "move":
		r.memory = memory{}
		return
	case a.machine == "empty" && s.keepsPromise(s.fewestVoters, r):
		r.replaceDisk(memdisk.New())
	case a.machine == "blank" && s.keepsPromise(s.fewestVoters, r):
		r.goBack(leftMachine{disk: memdisk.New()})
	case a.machine == "", at < 0, !s.mayGoBack(r):
		return
	case a.machine == "folder":
		r.replaceDisk(s.copies[i][at].disk.Copy())
	default:
		old := &s.copies[i][at]
		r.goBack(old.leftMachine)
		if a.machine != "return" || !old.left {
			r.memory = memory{}
		}
		old.left = false // That memory is used or lost.
		// That release takes any three whole disks of four for enough, even just after a change. The servers refuse it once the cluster version has risen.
		r.runsLastRelease = old.runsLastRelease && !s.hasSplitAtACommit
		if r.runsLastRelease {
			s.lastReleaseCopies++
		}
	}
	s.losses++
}

// changeRelease undoes no upgrade while a disk is old.
func (s *stage) changeRelease(release string, r *replica) {
	anyIsOld := slices.ContainsFunc(s.replicas, func(other *replica) bool { return other.damaged })
	if r.process == nil && (release == "upgrade" || release == "downgrade" && !anyIsOld) {
		r.runsLastRelease = release == "downgrade"
	}
}

func (s *stage) changeMembers(c change, group []*replica) {
	leader := leaderOf(group)
	if leader == nil || c.kind == "" {
		return
	}
	p, joining, leaving := leader.process, s.replicas[c.joining], s.replicas[c.leaving]
	members := p.core.Membership()
	gone, isMember := leaving.memberIn(members)
	staying := 0
	for _, r := range s.replicas {
		if r.votesIn(members) && !r.retired && r != leaving {
			staying++
		}
	}
	switch {
	case c.kind == "add" || c.kind == "add a learner":
		p.do(func() { p.core.AddMember(joining.address, c.kind != "add", func(uint64, error) {}) })
	case !isMember:
	case c.kind == "replace":
		leaving.retired = true
		p.do(func() { p.core.ReplaceMember(gone.ID, joining.address, func(error) {}) })
	case staying >= 3 && s.keepsPromise(staying):
		leaving.retired, s.fewestVoters = true, min(s.fewestVoters, staying)
		p.do(func() { p.core.RemoveMember(gone.ID, func(error) {}) })
	}
	if c.splits {
		s.splitAtCommit(p, c.withLeader)
	}
	s.run(c.lasts)
}

// splitAtCommit leaves the leader's side with the new voters, and the other with the old. That one then counts as holding the last commit.
func (s *stage) splitAtCommit(leader *process, withLeader [mostMachines]bool) {
	before := leader.core.Membership()
	changed := func() bool {
		return leader.process == leader && !slices.Equal(leader.core.Membership().Voters(), before.Voters())
	}
	withLeader[slices.Index(s.replicas, leader.replica)] = true
	side := func(id uint64) bool {
		i := slices.IndexFunc(s.replicas, func(r *replica) bool { return r.id == id })
		return i >= 0 && withLeader[i]
	}
	s.isCut = func(m core.Message) bool { return side(m.From) != side(m.To) && changed() }
	split := s.runUntil(800*ms, changed)
	if s.isCut = nil; !split {
		return
	}
	s.hasSplitAtACommit = true
	s.noteMembers(leader.core.Membership())
	for i, from := range s.replicas {
		s.holders[i] = !withLeader[i]
		for j, to := range s.replicas {
			if withLeader[i] != withLeader[j] {
				s.network.cut[[2]*replica{from, to}] = true
			}
		}
	}
}
