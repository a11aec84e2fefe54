//go:build known

package cases

import (
	"os"
	"os/exec"
	"testing"
	"time"
)

// missASplit has store 2 down while its region is split, and the left piece moves to store 4 alone, which is lost.
func missASplit(t *testing.T, staysInTheRight bool) {
	if staysInTheRight {
		t.Parallel()
	}
	c := newCluster(t, "raftstore", 4)
	giveUp := func(args ...string) {
		c.must(args[0], 2*time.Minute, func() bool {
			return exec.CommandContext(c.ctx, os.Getenv("QUARRY_BIN"), append(args, "--give-up-keys", "--endpoints", c.meta.Addr)...).Run() == nil
		})
	}
	c.place("", 1, 2, 3)
	c.store(2).Kill()
	c.split("m")
	c.place("a", 1, 3, 4)
	if c.place("a", 4); !staysInTheRight {
		c.place("x", 1, 3)
	}
	c.store(4).Kill()
	c.up(2)
	giveUp("store", "remove", "4")
	giveUp("survey")
	var err error
	if !within(30*time.Second, func() bool { _, err = c.put(1, "a", "new"); return err == nil }) {
		t.Errorf("every peer has been given up and a survey has run, and %s takes no write: %v", show(c.region("a")), err)
	}
}

func TestZS3_APeerThatMissedASplitHidesNoLoss(t *testing.T) { missASplit(t, true) }
func TestZS3_Control(t *testing.T)                          { missASplit(t, false) }
