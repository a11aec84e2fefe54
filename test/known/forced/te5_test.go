//go:build known

package cases

import (
	"fmt"
	"syscall"
	"testing"
	"time"
)

// While c is down, the cluster grows from three to five. a, d and e are then out of reach and b loses its disk, so b and c are forced.
func oldSideReturns(t *testing.T, returns bool) {
	k := newCluster(t, 3)
	a, b, c := k.replicas[0], k.replicas[1], k.replicas[2]
	k.lead(1)
	time.Sleep(500 * time.Millisecond)
	c.kill()
	d, e := k.newReplica().start(), k.newReplica().start()
	for _, r := range []*replica{d, e} {
		r.awaitAnswer()
		k.mustRun("member", "add", r.address)
	}
	k.mustServe("at five", a, b, d, e)
	b.kill()
	b.wipe()
	for _, r := range []*replica{a, d, e} {
		r.signal(syscall.SIGSTOP)
	}
	b.start()
	c.start()
	eventually(t, "b is stuck recovering", func() bool { return b.status().GetPhase() == "recovering" })
	time.Sleep(time.Second)
	t.Log(b.describe())
	k.mustRun("member", "force-recover", b.address, "--accept-data-loss")
	k.mustServe("after force-recover", b, c)
	user := k.connect(b, c)
	k.save(user, report(7, "after", 5))
	before, err := stamp(user, patience)
	must(t, err)
	id, err := user.AllocateIDs(t.Context(), 1)
	must(t, err)

	if returns {
		for _, r := range []*replica{a, d, e} {
			r.signal(syscall.SIGCONT)
		}
	}
	time.Sleep(5 * time.Second)
	check := func(when string, replicas ...*replica) {
		for _, r := range replicas {
			if t.Log(when, r.describe()); !r.status().GetServing() {
				continue
			}
			if span, err := k.connect(r).Locate(t.Context(), []byte("after")); err == nil && span.ID != 7 {
				t.Errorf("%s: %s has no region 7, which was saved after the forced recovery", when, r.address)
			}
		}
	}
	if returns {
		check("once all are in reach", a, b, c, d, e)
	}
	// An ordinary restart of the two.
	for i, r := range []*replica{b, c} {
		r.stop()
		time.Sleep(time.Second)
		r.start()
		k.mustServe(fmt.Sprint("after restart ", i), b, c)
	}
	time.Sleep(2 * time.Second)
	check("after a rolling restart", b, c)
	user = k.connect(b, c)
	if returns {
		user = k.connect()
	}
	if ts, err := stamp(user, patience); err != nil || ts <= before {
		t.Errorf("timestamp %d (%v) is %v below one from before", ts, err, before.Time().Sub(ts.Time()))
	}
	if next, err := user.AllocateIDs(t.Context(), 1); err != nil || next <= id {
		t.Errorf("ID %d (%v) after %d", next, err, id)
	}
}

func TestTE5_TheSideThatWasGivenUpDoesNotTakeTheClusterBack(t *testing.T) { oldSideReturns(t, true) }
func TestTE5_Control(t *testing.T)                                        { oldSideReturns(t, false) }

// The same by one command: c is down, and is replaced by d. Then a and d are out of reach, b loses its disk, and c is started.
func TestTE5_AfterALostReplacement(t *testing.T) {
	k := newCluster(t, 3)
	a, b, c := k.replicas[0], k.replicas[1], k.replicas[2]
	k.lead(1)
	time.Sleep(500 * time.Millisecond)
	c.kill()
	d := k.newReplica().start()
	d.awaitAnswer()
	k.mustRun("member", "replace", "3", d.address)
	b.kill()
	b.wipe()
	a.signal(syscall.SIGSTOP)
	d.signal(syscall.SIGSTOP)
	b.start()
	c.start()
	eventually(t, "b is stuck recovering", func() bool { return b.status().GetPhase() == "recovering" })
	k.mustRun("member", "force-recover", b.address, "--accept-data-loss")
	k.save(k.connect(b, c), report(7, "after", 5))
	a.signal(syscall.SIGCONT)
	d.signal(syscall.SIGCONT)
	time.Sleep(5 * time.Second)
	if span, err := k.connect(a).Locate(t.Context(), []byte("after")); err == nil && span.ID != 7 {
		t.Errorf("a answers without region 7, which was saved after the forced recovery:\n%s", k.mustRun("status"))
	}
}
