//go:build known

package cases

import (
	"testing"
	"time"
)

// In the cases a sound majority waits for the operator. In their controls the dead voters are started too.

func TestKC18_OneOfThreeRestartsBesideADeadVoter(t *testing.T) { restartBesideDead(t, 3, true) }
func TestKC18_Control(t *testing.T)                            { restartBesideDead(t, 3, false) }

func TestJC1_OneOfFiveRestartsBesideTwoDeadVoters(t *testing.T) { restartBesideDead(t, 5, true) }
func TestJC1_Control(t *testing.T)                              { restartBesideDead(t, 5, false) }

func restartBesideDead(t *testing.T, voters int, stayDead bool) {
	k := newCluster(t, voters)
	dead, living := k.replicas[:voters/2], k.replicas[voters/2:]
	for _, r := range k.replicas[:len(dead)+1] {
		r.Kill()
	}
	living[0].start()
	limit := 5 * time.Second
	if !stayDead {
		for _, r := range dead {
			r.start()
		}
		limit = patience
	}
	if !serve(limit, living...) {
		t.Errorf("a majority runs on sound disks, and does not serve: %s", living[0].describe())
	}
}
