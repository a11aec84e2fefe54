package state

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/counters"
)

func TestMadeUpIDsCostNoOthers(t *testing.T) {
	for _, saved := range []bool{false, true} {
		t.Run(fmt.Sprint("saved=", saved), func(t *testing.T) {
			t.Parallel()
			l := newLog(t)
			next := l.allocate(AllocateIDs, 1) + 1
			held := report(next-1, "a", "b")
			held.Epoch.Version = 5
			send := func(ids ...uint64) {
				var pieces [][]region.Report
				for _, id := range ids {
					r := report(id, "a", "b")
					if saved {
						held.Epoch.Version++
						r.Epoch = held.Epoch
					}
					pieces = append(pieces, []region.Report{r})
				}
				body, _ := encode(pieces...)
				require.NoError(t, l.command(Reports, body).Err)
			}
			body, _ := encode([]region.Report{held})
			l.command(Reports, body)
			send(next)
			// Each round is spread over the half of the IDs that joining the last one's would have left.
			for step := uint64(1) << 52; step > 0; step /= 2 {
				var ids []uint64
				for i := range uint64(counters.MaxReportedRanges) {
					ids = append(ids, math.MaxUint64-i*step)
				}
				send(ids...)
			}
			send(next + 2)
			l.reload()

			require.Equal(t, next+1, l.allocate(AllocateIDs, 1))
			if saved {
				require.Equal(t, next+3, l.allocate(AllocateIDs, 1))
			} else {
				require.LessOrEqual(t, int(field(l.counters, "reported", "firsts", "count").Int()), counters.MaxReportedRanges)
			}
			require.Less(t, refounded(t, l.snapshot(), Floors{}, l.now).allocate(AllocateIDs, 1000), uint64(1<<60))
		})
	}
}

// The verdicts are working space, which a replica that has just started does not share with the others.
func TestAnInvalidReportLeavesNoIDToTheVerdictsOfEarlierEntries(t *testing.T) {
	for _, earlier := range []region.Report{report(1, "a", "b"), report(2, "a", "b")} {
		l := newLog(t)
		next := l.allocate(AllocateIDs, 10) + 10
		l.announce(report(1, "a", "b"))
		var madeUp [][]region.Report
		for i := range uint64(counters.MaxReportedRanges) {
			madeUp = append(madeUp, []region.Report{report(1<<40+2*i, "a", "b")})
		}
		body, _ := encode(madeUp...)
		require.NoError(t, l.command(Reports, body).Err)
		l.announce(earlier)
		require.Equal(t, region.Invalid, l.answers(report(next, "n", "m"))[0].Verdict)
		require.Equal(t, next, l.allocate(AllocateIDs, 1))
	}
}

func TestReplicasThatDifferedUnderVersion5HandOutTheSameIDsAfterIt(t *testing.T) {
	for _, ranges := range []uint64{counters.MaxReportedRanges, counters.MaxSharedRanges + 1} {
		leader, follower := newLogAt(t, Version5), newLogAt(t, Version5)
		const next, madeUp = 11, 1 << 62
		for l, earlier := range map[*log]region.Report{leader: report(1, "a", "b"), follower: report(2, "a", "b")} {
			l.allocate(AllocateIDs, next-1)
			l.announce(report(1, "a", "b"))
			var reports [][]region.Report
			for i := range ranges {
				reports = append(reports, []region.Report{report(madeUp+2*i, fmt.Sprintf("c%07d", i), fmt.Sprintf("c%07d", i+1))})
			}
			for part := range slices.Chunk(reports, 4096) {
				body, _ := encode(part...)
				require.NoError(t, l.command(Reports, body).Err)
			}
			l.announce(earlier)
			l.answers(report(next, "n", "m"))
		}
		last := leader.allocate(AllocateIDs, 1)
		require.Less(t, follower.allocate(AllocateIDs, 1), last)

		for _, l := range []*log{leader, follower} {
			l.version = Version6
			require.ErrorContains(t, l.command(AllocateIDs, wire.AppendUints(nil, 1)).Err, "upgrade")
			l.announce(report(last, "u", "v"))
			l.announce(report(madeUp-2, "v", "w"))
			l.reload()
		}
		// The replica with the lower counter proposes.
		const room = 1 << 20
		payload := follower.IDsToShare(room, follower.now)
		require.LessOrEqual(t, len(payload), room)
		floor, _ := binary.Uvarint(payload)
		require.Greater(t, floor, last)
		for _, l := range []*log{leader, follower} {
			l.announce(report(floor, "x", "y"))
			l.announce(report(floor+1, "y", "z"))
			l.reload()
			require.NoError(t, l.command(AdoptIDs, payload).Err)
			require.Equal(t, floor+2, l.allocate(AllocateIDs, 1))
			require.NoError(t, l.command(AdoptIDs, payload).Err)
			require.Equal(t, floor+3, l.allocate(AllocateIDs, 1))
			require.EqualValues(t, ranges+1, field(l.counters, "reported", "firsts", "count").Int())
		}
	}
}

func TestBackupsFromBeforeAndAfterVersion5GiveFloorsThatRise(t *testing.T) {
	before, after := newLogAt(t, Version5), newLogAt(t, Version5)
	for _, l := range []*log{before, after} {
		l.allocate(AllocateIDs, 1)
		l.now += time.Hour.Milliseconds()
	}
	after.version = Newest
	after.serve(time.Second)
	require.NoError(t, after.command(AdoptIDs, after.IDsToShare(1<<20, after.now)).Err)
	now := time.UnixMilli(after.now).Add(time.Minute)
	require.Greater(t, before.SafeFloors(Floors{}, now.Add(time.Second)).ID, after.SafeFloors(Floors{}, now).ID)
}
