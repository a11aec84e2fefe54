//go:build known

package cases

import (
	"testing"

	"quarry.example/quarry/client"
)

func drainedAfterForce(t *testing.T, drain bool) {
	f := newForced(t)
	start := func(http string) *client.Client {
		c := f.connect()
		must(t, c.RegisterStore(t.Context(), client.Store{ID: 2, Address: f.host + ":10", Labels: map[string]string{"http": http}}))
		_, err := stamp(c, patience)
		must(t, err)
		return c
	}
	start("old").Close()
	f.mustRun("store", "label", "2", "note=x")
	f.lose(true)
	p := start("new")
	f.force()
	if drain {
		f.mustRun("store", "drain", "2")
	}
	_, err := stamp(p, patience)
	must(t, err)
	stores, err := p.Stores(t.Context())
	if must(t, err); stores[1].Labels["http"] != "new" {
		t.Errorf("the store has its dead predecessor's labels: %v", stores[1].Labels)
	}
}

func TestTI7_AResumeBringsItsOwnLabels(t *testing.T) { drainedAfterForce(t, true) }
func TestTI7_Control(t *testing.T)                   { drainedAfterForce(t, false) }
