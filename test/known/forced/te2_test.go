//go:build known

package cases

import (
	"errors"
	"testing"
	"time"

	"quarry.example/quarry/client"
)

// A process whose registration a forced recovery lost is idle, and is replaced after that recovery. A second one loses nothing.
func replacedBetweenForces(t *testing.T, twice bool) {
	f := newForced(t)
	address := f.host + ":10"
	f.process(2, address).Close()
	f.lose(true)
	replaced := f.process(2, address)
	f.force()
	owner := f.process(2, address)
	if twice {
		f.force()
	}
	_, err := stamp(owner, patience)
	must(t, err)
	if ts, err := stamp(replaced, 5*time.Second); !errors.Is(err, client.ErrFenced) {
		t.Errorf("the replaced process got timestamp %d (%v)", ts, err)
	}
	if _, err := stamp(owner, 5*time.Second); err != nil {
		t.Errorf("the owner: %v", err)
	}
}

func TestTE2_AReplacedProcessStaysReplacedAfterASecondRecovery(t *testing.T) {
	replacedBetweenForces(t, true)
}
func TestTE2_Control(t *testing.T) { replacedBetweenForces(t, false) }
