//go:build known

package cases

import (
	"errors"
	"testing"

	"quarry.example/quarry/client"
)

// Two processes register a store in turn, and a forced recovery loses both. The first has been told ErrFenced.
func fencedAcrossForce(t *testing.T, lose bool) {
	f := newForced(t)
	address := f.host + ":10"
	f.process(2, address).Close()
	f.lose(lose)
	replaced := f.process(2, address)
	owner := f.process(2, address)
	if _, err := stamp(replaced, patience); !errors.Is(err, client.ErrFenced) {
		t.Fatal("not fenced:", err)
	}
	f.force()
	if ts, err := stamp(replaced, patience); !errors.Is(err, client.ErrFenced) {
		t.Errorf("the process that had been told ErrFenced got timestamp %d (%v)", ts, err)
	}
	if _, err := stamp(owner, patience); err != nil {
		t.Errorf("the owner: %v", err)
	}
}

func TestTE3_AFencedProcessDoesNotTakeItsStoreBack(t *testing.T) { fencedAcrossForce(t, true) }
func TestTE3_Control(t *testing.T)                               { fencedAcrossForce(t, false) }
