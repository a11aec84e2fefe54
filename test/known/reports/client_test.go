//go:build known

package cases

import (
	"testing"
	"time"
)

func silenceCostsAMoment(t *testing.T, ofClient bool) {
	k := newCluster(t, 3, behindGate)
	k.register(1)
	picks := dialledBy(k.replicas...)
	if ofClient {
		picks = ownClients
	}
	check := k.keepBusy(k.connect())
	for _, p := range k.replicas {
		if p.gate.deafen(picks) == 0 {
			t.Fatal("no connection was silenced")
		}
	}
	time.Sleep(moment)
	check("once the connections were silent")
}

// A client mends connections that carry nothing about as soon as replicas do.
func TestPR11_SilentConnectionsCostAMoment(t *testing.T) { silenceCostsAMoment(t, true) }

// Those between the replicas go silent.
func TestPR11_Control(t *testing.T) { silenceCostsAMoment(t, false) }
