//go:build known

package cases

import (
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// A running process registers a second store, whose data has timestamps ten minutes ahead, and a forced recovery loses that.
func boundAcrossForce(t *testing.T, lose bool) {
	f := newForced(t)
	p := f.process(2, f.host+":10")
	f.lose(lose)
	used := region.TimestampAt(time.Now().Add(10 * time.Minute))
	must(t, p.RegisterStore(t.Context(), client.Store{ID: 3, Address: f.host + ":10", HighestTimestamp: used}))
	f.force()
	ts, err := stamp(p, patience)
	if must(t, err); ts <= used {
		t.Errorf("the process got a timestamp %v below its store's HighestTimestamp", used.Time().Sub(ts.Time()))
	}
}

func TestTE13_AResumeGivesTheStoresOwnBound(t *testing.T) { boundAcrossForce(t, true) }
func TestTE13_Control(t *testing.T)                       { boundAcrossForce(t, false) }
