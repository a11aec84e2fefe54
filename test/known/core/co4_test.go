//go:build known

package cases

import (
	"os"
	"strings"
	"testing"
	"time"
)

// restartTwo kills one of three, and restarts the other two cleanly, one after the other.
func restartTwo(t *testing.T, awaitService bool) {
	k := newCluster(t, 3)
	b, c := k.replicas[1], k.replicas[2]
	k.replicas[0].kill()
	for range 5 {
		k.mustServe("with two of three", b, c)
		b.stop()
		time.Sleep(time.Second)
		before, err := os.ReadFile(b.log)
		must(t, err)
		b.start()
		for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(time.Millisecond) {
			if log, _ := os.ReadFile(b.log); strings.Contains(string(log[len(before):]), "catching up") {
				break
			}
		}
		if awaitService {
			k.mustServe("after the first restart", b, c)
		}
		c.stop()
		c.start()
		k.mustServe("though both replicas only ever stopped cleanly", b, c)
	}
}

func TestCO4_CleanRestartsInQuickSuccessionGoOnBesideADeadReplica(t *testing.T) { restartTwo(t, false) }

// The second is stopped once the first serves.
func TestCO4_Control(t *testing.T) { restartTwo(t, true) }
