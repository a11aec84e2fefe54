//go:build known

package cases

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// A store's neighbouring regions are read together, unless one of them is in trouble.
func TestTN5_RegionsAreReadTogetherAfterAFailedCall(t *testing.T) { attachNeighbours(t, true) }

// No call fails.
func TestTN5_Control(t *testing.T) { attachNeighbours(t, false) }

// attachNeighbours counts the History calls by which a new feed server attaches one store's regions.
func attachNeighbours(t *testing.T, firstFails bool) {
	const regions = 500
	k := newCluster(t)
	s := k.startOn(k.newMachine(), 1, keys("", ""))
	for i := range regions {
		r := keys(fmt.Sprintf("%04d", i), fmt.Sprintf("%04d", i+1))
		if i == 0 {
			r.Start = nil
		} else if i == regions-1 {
			r.End = nil
		}
		k.place(uint64(10+i), r, 1)
	}
	var calls atomic.Int64
	s.beforeReads(func(region.Range) error {
		if calls.Add(1) == 1 && firstFails {
			return errors.New("the disk is busy")
		}
		return nil
	})
	k.awaitShards(k.startFeed())
	must(t, k.subscribe(client.SubscribeOptions{}).reach(k.now()))
	if made := calls.Load(); made > regions/2 {
		t.Errorf("%d regions took %d calls", regions, made)
	}
}
