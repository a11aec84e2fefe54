//go:build known

package cases

import (
	"testing"
	"time"
)

// replaceNewcomer adds a voter, as "member add" and "member replace" do, and then replaces it.
func replaceNewcomer(t *testing.T, diesFirst bool) {
	k := newCluster(t, 3)
	first := k.newReplica()
	if diesFirst {
		first.wrap = []string{"prlimit", "--fsize=1"} // It exits at its first write.
	}
	first.start().awaitAnswer()
	_, err := k.connect().AddMember(t.Context(), first.address, false)
	must(t, err)
	time.Sleep(2 * time.Second)
	first.kill()

	second := k.newReplica().start()
	output, err := k.run("member", "replace", "4", second.address)
	t.Log(output)
	if err != nil && diesFirst {
		return // A refusal misleads nobody.
	}
	must(t, err)
	for _, member := range second.status().GetMembers() {
		if member.GetAddress() == second.address && member.GetLearner() {
			t.Errorf("member 4 was added as a voter, and its replacement, member %d, is a learner for good", member.GetId())
		}
	}
}

func TestCO11_TheReplacementOfAVoterThatNeverCaughtUpVotes(t *testing.T) { replaceNewcomer(t, true) }

func TestCO11_Control(t *testing.T) { replaceNewcomer(t, false) }
