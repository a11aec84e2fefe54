//go:build known

package cases

import (
	"testing"
	"time"
)

// A node restarts on another port, as examples/node does by default, and a forced recovery loses that.
func restartAcrossForce(t *testing.T, lose bool) {
	f := newForced(t)
	n := f.node(2, "-first")
	must(t, n.writes(patience))
	f.lose(lose)
	n.stop()
	must(t, n.start().writes(patience))
	f.force()
	if err := n.writes(40 * time.Second); err != nil {
		t.Errorf("40 s after the forced recovery the node (running: %v) takes no write: %v\n%s", n.running(), err, f.mustRun("stores"))
	}
}

func TestTE1_AStoreWhoseNewAddressWasLostGoesOn(t *testing.T) { restartAcrossForce(t, true) }
func TestTE1_Control(t *testing.T)                            { restartAcrossForce(t, false) }
