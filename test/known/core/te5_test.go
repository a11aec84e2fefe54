//go:build known

package cases

import (
	"context"
	"os"
	"syscall"
	"testing"
	"time"
)

// loseTwoAdditions forces members 2 and 3, who know nothing of 4 and 5. The two sides never run at once, as if they were cut off from each other.
func loseTwoAdditions(t *testing.T, flags ...string) {
	k := newCluster(t, 3)
	k.lead(1)
	forced, absent := []*replica{k.replicas[1], k.replicas[2]}, []*replica{k.replicas[0]}
	forced[1].kill()
	for range 2 {
		added := k.newReplica().start()
		k.mustRun(append([]string{"member", "add", added.address}, flags...)...)
		absent = append(absent, added)
	}
	signal := func(replicas []*replica, s syscall.Signal) {
		for _, r := range replicas {
			r.signal(s)
		}
	}
	forced[0].kill()
	signal(absent, syscall.SIGSTOP)
	must(t, os.RemoveAll(forced[0].folder))
	for _, r := range forced {
		r.start()
	}
	eventually(t, "the recovery is forced", func() bool {
		_, err := k.run("member", "force-recover", forced[0].address, "--accept-data-loss")
		return err == nil
	})
	first, err := k.connect(forced...).AllocateIDs(t.Context(), 1)
	must(t, err)

	signal(forced, syscall.SIGSTOP)
	signal(absent, syscall.SIGCONT)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if second, err := k.connect(absent...).AllocateIDs(ctx, 1); err == nil && second <= first {
		t.Errorf("the absent replicas hand out ID %d, after the forced ones handed out %d", second, first)
	}
}

func TestTE5_TheAbsentNeverServeTheLostHistory(t *testing.T) { loseTwoAdditions(t) }

// The additions do not vote.
func TestTE5_Control(t *testing.T) { loseTwoAdditions(t, "--learner") }
