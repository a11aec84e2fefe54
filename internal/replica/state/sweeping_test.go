package state

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// numbered reports a region that has the numbered keys [from, to).
func numbered(id, store uint64, from, to int, version, size uint64) region.Report {
	key := func(i int) []byte { return binary.BigEndian.AppendUint32([]byte("k"), uint32(i)) }
	return region.Report{Region: region.Region{
		ID: id, Range: region.Range{Start: key(from), End: key(to)}, Epoch: region.Epoch{Version: version, ConfVer: 1},
		Leader: store, Term: 1, Peers: []uint64{store}, Bytes: size,
	}}
}

// unsaved sends reports in one entry, and returns the answers of those that were not saved.
func (l *log) unsaved(reports ...region.Report) []wire.Exception {
	var encoder wire.ReportEncoder
	for i := range reports {
		encoder.Add(&reports[i], false)
	}
	_, exceptions, err := wire.DecodeVerdicts(l.command(Reports, encoder.Buf).Body, len(reports))
	require.NoError(l, err)
	return exceptions
}

func (l *log) sweepAll() {
	for more := true; more; {
		more = l.Map.Step()
	}
}

// A wide report replaces a large region with another, which fits only once the first has gone.
func TestAFullMapRefusesMoreHoweverFarAReplicaHasSwept(t *testing.T) {
	const large, wide = region.MaxRegionSize, 2000
	for version := Version1; version <= Newest; version++ {
		// There is room for one more.
		fill := 1<<14 - 2
		if version > Version6 {
			fill = 1<<13 - 2
		}
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			var states [2][]byte
			for replica := range states {
				l := newLogAt(t, version)
				for id := uint64(4); id <= uint64(fill/16+4); id++ {
					require.NoError(t, l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id, Address: "s:1"}}))
				}
				var reports []region.Report
				for i := range fill {
					reports = append(reports, numbered(uint64(i+1), uint64(i/16+4), i, i+1, 1, large))
				}
				require.Empty(t, l.unsaved(reports...))
				reports = nil
				for i := fill; i < fill+wide; i++ {
					reports = append(reports, numbered(uint64(i+1), 1, i, i+1, 1, 1))
				}
				reports[wide-10].Bytes = large
				require.Empty(t, l.unsaved(reports...))

				reports = []region.Report{numbered(1<<20, 2, fill, fill+wide, 2, large), numbered(1<<21, 3, 1<<20, 1<<21, 1, large)}
				if replica == 0 {
					require.Empty(t, l.unsaved(reports[0]))
					l.sweepAll()
					require.Len(t, l.unsaved(reports[1]), 1)
				} else {
					require.Len(t, l.unsaved(reports...), 1)
					require.Len(t, l.unsaved(reports[1]), 1)
				}
				states[replica] = l.snapshot()
				require.EqualValues(t, uint64(fill+1)*large, l.Map.Stats().Bytes)
			}
			require.Equal(t, states[0], states[1])
		})
	}
}

// Store 2 makes up more IDs than version 2 keeps apart.
func TestIDsHandedOutAfterTheUpgradeAreFreeOfRunsThatVersion2Joined(t *testing.T) {
	t.Parallel()
	const madeUp = 69 * region.MaxBatch
	l, rng := newLogAt(t, Version2), rand.New(rand.NewPCG(1, 1))
	departed := l.allocate(AllocateIDs, 2)
	require.Empty(t, l.unsaved(numbered(departed, 1, 0, 1, 5, 1), numbered(departed+1, 1, 0, 1, 6, 1)))
	reports := make([]region.Report, region.MaxBatch)
	for version := uint64(100); version < 100+madeUp/region.MaxBatch+2; version++ {
		for i := range reports {
			reports[i] = numbered(1<<40|rng.Uint64()>>2, 2, 100+i, 101+i, version, 1)
		}
		require.Empty(t, l.unsaved(reports...))
	}
	held := numbered(l.allocate(AllocateIDs, 1), 1, 1, 2, 1, 1)
	require.Len(t, l.unsaved(held), 1, "no run was joined across the IDs to come")

	l.version = Newest
	require.Empty(t, l.unsaved(numbered(l.allocate(AllocateIDs, 1), 1, 2, 3, 1, 1)))
	require.Len(t, l.unsaved(numbered(departed, 1, 3, 4, 4, 1)), 1)
	// An ID from before the upgrade may have been used, so its store has to pass the floor that it is told.
	held.Epoch.Version = l.unsaved(held)[0].Held.Epoch.Version + 1
	require.Empty(t, l.unsaved(held))
}
