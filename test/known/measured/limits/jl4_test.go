//go:build known

package cases

import (
	"testing"
	"time"
)

func TestJL4_WritesPauseOnlyForAnElection(t *testing.T) { failDuringReplay(t, 1, (*process).kill) }

// The control restarts member 2. Member 1 campaigns first, and it is the one that serves.
func TestJL4_Control(t *testing.T) { failDuringReplay(t, 2, (*process).kill) }

func TestJL4_ACleanStopHandsOverToAReplicaThatServes(t *testing.T) {
	failDuringReplay(t, 1, (*process).stop)
}

// failDuringReplay restarts a follower, and ends the leader while that replays its log. The other follower is up to date throughout.
func failDuringReplay(t *testing.T, restarted int, end func(*process)) {
	k := newCluster(t, 3)
	w := k.newWorld(shape{stores: 20, regions: setting("REGIONS", 10_000_000), keyBytes: 30})
	w.heartbeats(w.regions / 10)
	leader, replaying, other := k.replicas[2], k.replicas[restarted-1], k.replicas[2-restarted]
	time.Sleep(15 * time.Second)
	for range setting("TIMES", 4) {
		k.lead(3)
		time.Sleep(3 * time.Second)
		replaying.stop()
		replaying.start()
		eventually(t, "it has the whole log", func() bool {
			wanted, s := leader.status().GetCommit(), replaying.status()
			return s.GetLeader() == 3 && s.GetCommit() >= wanted
		})
		before := replaying.status()
		w.longestPause.Store(0)
		end(leader)
		eventually(t, "both serve", func() bool { return replaying.status().GetServing() && other.status().GetServing() })
		time.Sleep(time.Second)
		pause := time.Duration(w.longestPause.Load()).Round(time.Millisecond)
		k.logf("member %d was %s, with %d entries to apply. Member %d leads now. No report was saved for %v",
			restarted, before.GetPhase(), before.GetCommit()-before.GetApplied(), other.status().GetLeader(), pause)
		if pause > time.Second {
			t.Errorf("writes paused for %v beside a follower that was up to date", pause)
		}
		leader.start()
		eventually(t, "the old leader serves", func() bool { return leader.status().GetServing() })
	}
}
