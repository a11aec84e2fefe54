//go:build known

package cases

import (
	"testing"

	"quarry.example/quarry/client"
)

// The owners return with their next heartbeats after a reset.
func TestRS1_AnOldCopyDoesNotKeepOutAnOwnerThatAWrongReportEvicted(t *testing.T) {
	returnAfter(t, "--prefix=a")
}

// Every key is reset.
func TestRS1_Control(t *testing.T) { returnAfter(t, "--all") }

func returnAfter(t *testing.T, reset string) {
	k := newCluster(t, 1)
	c := k.connect()
	must(t, c.RegisterStore(t.Context(), client.Store{ID: 1, Address: k.newAddress()}))
	old, owner, wrong := report(1, "a", 1), report(2, "a", 3), report(3, "a", 99)
	k.save(c, owner)
	k.save(c, wrong)
	k.mustRun("reset-range", reset, "--yes")
	k.save(c, old)
	old.Counter++
	k.save(c, old)
	k.save(c, owner)
}
