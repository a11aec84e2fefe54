//go:build known

package cases

import (
	"os"
	"syscall"
	"testing"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/clockshim"
)

// clockedCluster has three replicas, whose clocks are all fast by as much, and which have heard each other.
func clockedCluster(t *testing.T, fast time.Duration) (*cluster, []clockshim.Clock) {
	t.Parallel()
	k, clocks := emptyCluster(t), clockshim.New(t, 3)
	for _, clock := range clocks {
		clock.Step(fast)
		r := k.newReplica()
		r.wrap = append([]string{"env"}, clock.Env...)
		r.start()
	}
	k.found()
	k.lead(1)
	eventually(t, "the third replica has heard a clock", func() bool {
		_, err := os.Stat(k.replicas[2].folder + "/member-clocks")
		return err == nil
	})
	time.Sleep(2 * time.Second)
	return k, clocks
}

func (k *cluster) timestamp(only ...*replica) (now region.Timestamp) {
	c := k.connect(only...)
	eventually(k.t, "a timestamp is given", func() bool {
		var err error
		now, err = c.Timestamp(k.t.Context())
		return err == nil
	})
	return now
}

// forceThird goes on from the third replica, once the others have been killed.
func (k *cluster) forceThird() {
	must(k.t, os.RemoveAll(k.replicas[1].folder))
	k.replicas[1].start()
	eventually(k.t, "the recovery is forced", func() bool {
		_, err := k.run("member", "force-recover", k.replicas[1].address, "--accept-data-loss")
		return err == nil
	})
}

// pauseThenCorrect pauses the survivor's machine while all clocks are fast, and then puts its clock right.
func pauseThenCorrect(t *testing.T, fast, pause time.Duration) {
	k, clocks := clockedCluster(t, fast)
	survivor := k.replicas[2]
	survivor.signal(syscall.SIGSTOP)
	time.Sleep(6 * time.Second) // The others hang up.
	for _, clock := range clocks {
		clock.Step(pause)
	}
	last := k.timestamp(k.replicas[:2]...)
	k.replicas[0].kill()
	k.replicas[1].kill()
	survivor.signal(syscall.SIGCONT)
	time.Sleep(6 * time.Second) // It sees the two steps apart.
	clocks[1].Step(-fast)
	clocks[2].Step(-fast)
	k.forceThird()
	if next := k.timestamp(); next <= last {
		t.Errorf("timestamps went back by %v", last.Time().Sub(next.Time()))
	}
}

func TestTT1_APauseAsLongAsACorrectionTakesNoTimestampBack(t *testing.T) {
	pauseThenCorrect(t, time.Hour, time.Hour)
}

func TestTT1_APauseOfMonthsTakesNoTimestampBack(t *testing.T) {
	pauseThenCorrect(t, 60*day, 90*day)
}

func TestTT1_Control(t *testing.T) { pauseThenCorrect(t, time.Hour, 0) }

// bootOnce has the survivor save that the leader is 40 days fast, and then boot with a clock that is behind, which is set.
func bootOnce(t *testing.T, behind time.Duration) {
	k, clocks := clockedCluster(t, 0)
	survivor := k.replicas[2]
	k.lead(2)
	clocks[0].Step(40 * day)
	time.Sleep(6 * time.Second) // It saves what it hears.
	survivor.kill()
	k.lead(1)
	last := k.timestamp(k.replicas[:2]...)
	k.replicas[0].kill()
	k.replicas[1].kill()
	clocks[2].Step(-behind)
	survivor.start()
	eventually(t, "the survivor answers", func() bool { return survivor.status() != nil })
	clocks[2].Step(behind)
	k.forceThird()
	if next := k.timestamp(); next <= last {
		t.Errorf("timestamps went back by %v", last.Time().Sub(next.Time()))
	}
}

func TestUH1_ABootAboutAsFarBehindAsALeadTakesNoTimestampBack(t *testing.T) { bootOnce(t, 60*day) }
func TestUH1_Control(t *testing.T)                                          { bootOnce(t, 700*day) }

// bootTwice has the survivor hear that the others are two hours fast, and then be off for an hour. Its clock is behind at each boot.
func bootTwice(t *testing.T, behind time.Duration) {
	k, clocks := clockedCluster(t, 0)
	survivor := k.replicas[2]
	survivor.kill()
	clocks[0].Step(2 * time.Hour)
	clocks[1].Step(2 * time.Hour)
	clocks[2].Step(-behind)
	k.mustServe("after a restart", survivor.start())
	k.lead(1)
	time.Sleep(4 * time.Second) // It saves what it hears.
	survivor.kill()
	for _, clock := range clocks {
		clock.Step(time.Hour)
	}
	last := k.timestamp(k.replicas[:2]...)
	k.replicas[0].kill()
	k.replicas[1].kill()
	if behind > 0 {
		// With no battery, it starts at the same date again.
		clocks[2].Step(-time.Hour)
		behind += time.Hour
	}
	survivor.start()
	eventually(t, "the survivor answers", func() bool { return survivor.status() != nil })
	clocks[1].Step(-2 * time.Hour)
	clocks[2].Step(behind)
	k.forceThird()
	if next := k.timestamp(); next <= last {
		t.Errorf("timestamps went back by %v", last.Time().Sub(next.Time()))
	}
}

func TestUD3_TwoBootsWithAnUnsetClockTakeNoTimestampBack(t *testing.T) { bootTwice(t, years) }
func TestUD3_Control(t *testing.T)                                     { bootTwice(t, 0) }

const (
	day   = 24 * time.Hour
	years = 5 * 365 * day
)

// bootFast starts the third replica with a fast clock, which is soon put right. It leads meanwhile, or is the only survivor.
func bootFast(t *testing.T, fast time.Duration, survives bool) {
	k, clocks := clockedCluster(t, 0)
	third := k.replicas[2]
	if third.kill(); survives {
		k.replicas[0].kill()
		k.replicas[1].kill()
	}
	clocks[2].Step(fast)
	third.start()
	eventually(t, "the third replica answers", func() bool { return third.status() != nil })
	if !survives {
		k.lead(3)
		k.timestamp()
	}
	if clocks[2].Step(-fast); survives {
		k.forceThird()
	}
	if ahead := time.Until(k.timestamp().Time()); ahead > time.Hour {
		t.Errorf("every clock is right, and timestamps are %v ahead", ahead)
	}
}

func TestCK1_ALeaderThatStartedYearsFastLeavesNoMark(t *testing.T)   { bootFast(t, years, false) }
func TestCK1_ASurvivorThatStartedYearsFastLeavesNoMark(t *testing.T) { bootFast(t, years, true) }
func TestCK1_ControlLeader(t *testing.T)                             { bootFast(t, 0, false) }
func TestCK1_ControlSurvivor(t *testing.T)                           { bootFast(t, 0, true) }

// setWhileStopped has the survivor hear the others while its clock is behind. They are lost, and its clock is set between two runs.
func setWhileStopped(t *testing.T, behind time.Duration) {
	k, clocks := clockedCluster(t, 0)
	survivor := k.replicas[2]
	survivor.kill()
	clocks[2].Step(-behind)
	k.mustServe("after a restart", survivor.start())
	time.Sleep(4 * time.Second)
	for _, r := range k.replicas {
		r.kill()
	}
	clocks[2].Step(behind)
	survivor.start()
	k.forceThird()
	if ahead := time.Until(k.timestamp().Time()); ahead > time.Hour {
		t.Errorf("every clock is right, and timestamps are %v ahead", ahead)
	}
}

func TestUH4_AClockThatIsSetBetweenTwoRunsLeavesNoMark(t *testing.T) { setWhileStopped(t, 700*day) }
func TestUH4_Control(t *testing.T)                                   { setWhileStopped(t, 0) }
