//go:build known

package cases

import (
	"strings"
	"testing"
	"time"
)

// A forced recovery loses the addition of d as member 4, and e is then added as member 4. d runs on, and is among the endpoints.
func idGivenAgain(t *testing.T, runsOn bool) {
	k := newCluster(t, 3)
	a, b, c := k.replicas[0], k.replicas[1], k.replicas[2]
	k.lead(1)
	time.Sleep(500 * time.Millisecond)
	c.kill()
	d := k.newReplica().start()
	d.awaitAnswer()
	k.mustRun("member", "add", d.address, "--learner")
	a.kill()
	b.kill()
	b.wipe()
	b.start()
	c.start()
	eventually(t, "b is stuck recovering", func() bool { return b.status().GetPhase() == "recovering" })
	k.mustRun("member", "force-recover", b.address, "--accept-data-loss")
	k.mustServe("after the return", a.start())
	if !runsOn {
		d.kill()
	}
	e := k.newReplica().start()
	e.awaitAnswer()
	if output, err := k.run("member", "add", e.address, "--learner"); err != nil {
		t.Errorf("member add: %v after %v: %s\nthough %s", err, 2*patience, output, e.describe())
	}
	if output, _ := k.run("status"); strings.Contains(output, e.address+" is no member") || strings.Contains(output, "Replica "+e.address) {
		t.Errorf("member 4 serves at %s, and status says:\n%s", e.address, output)
	}
}

func TestTE8_StatusTellsAMemberFromALostOneWithItsID(t *testing.T) { idGivenAgain(t, true) }
func TestTE8_Control(t *testing.T)                                 { idGivenAgain(t, false) }
