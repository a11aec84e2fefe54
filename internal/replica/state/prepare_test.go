package state

import (
	"bufio"
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmodel"
)

// In a large entry most hints are stale, since earlier commands split and merge the same regions.
func TestLargeEntryActsAsItsCommandsDoOneByOne(t *testing.T) {
	together, apart, world := newLog(t), newLog(t), regionmodel.NewWorld(1, 300)
	for _, l := range []*log{together, apart} {
		for _, id := range []uint64{4, 5, 6, 1<<21 - 1, 1 << 21} {
			require.NoError(t, l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id, Address: "s:1"}}))
		}
	}
	for range 5 {
		var entry []byte
		var want []Result
		together.position++
		for len(entry) < 64<<10 {
			kind, payload := Reports, encodeMessage(world.Next())
			switch len(want) % 50 {
			case 20:
				payload = payload[:len(payload)-1]
			case 40:
				kind, payload = AllocateIDs, wire.AppendUints(nil, 1)
			}
			// Answers name their position, so these all get that of the large entry.
			apart.position = together.position - 1
			result := apart.command(kind, payload)
			result.Body = bytes.Clone(result.Body)
			entry, want = AppendCommand(entry, kind, payload), append(want, result)
		}
		Stamp(entry, Newest, together.now)
		got, err := together.Apply(together.position, entry, true)
		require.NoError(t, err)
		require.Len(t, got, len(want))
		for i := range want {
			require.Equal(t, want[i].Err, got[i].Err)
			require.Equal(t, want[i].Reports, got[i].Reports)
			require.Equal(t, string(want[i].Body), string(got[i].Body))
		}
		require.Equal(t, apart.snapshot(), together.snapshot())
	}
	require.Greater(t, together.Map.Stats().Regions, uint64(50))
}

// Entries are read ahead across short ones, a change of version, and a restore that skips some.
func TestReadingAheadChangesNoOutcome(t *testing.T) {
	eager, plain, world := newLogAt(t, Version5), newLogAt(t, Version5), regionmodel.NewWorld(1, 300).WithRoles(1)
	entries, first := make([][]byte, 40), plain.position+1
	for i := range entries {
		for len(entries[i]) <= aheadBytes*min(i%5, 1) {
			entries[i] = AppendCommand(entries[i], Reports, encodeMessage(world.Next()))
		}
		// The version in force is the highest so far.
		Stamp(entries[i], Version5, plain.now)
	}
	Stamp(entries[20], Version6, plain.now)
	for i, entry := range entries {
		eager.Expect(first+uint64(i), entry)
	}
	readAhead := 0
	for i, entry := range entries {
		position := first + uint64(i)
		want, err := plain.Apply(position, entry, true)
		require.NoError(t, err)
		if i == 20 || i == 32 {
			require.NoError(t, eager.Restore(position, bufio.NewReader(bytes.NewReader(plain.snapshot()))))
			continue
		}
		for _, r := range eager.ahead.begun {
			if r.position == position {
				readAhead++
			}
		}
		got, err := eager.Apply(position, entry, true)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(want), fmt.Sprint(got), "entry %d", i)
	}
	require.Equal(t, plain.snapshot(), eager.snapshot())
	require.Greater(t, readAhead, 25)
}

func encodeMessage(message regionmodel.Message) []byte {
	var encoder wire.ReportEncoder
	for i := range message.Reports {
		encoder.Add(&message.Reports[i], message.Pieces && i > 0)
	}
	return encoder.Buf
}

// A store's later heartbeats in a frame take a short path, which must refuse whatever its first would be refused for.
func TestHeartbeatIsRefusedWhereverItStandsInItsFrame(t *testing.T) {
	for name, spoil := range map[string]func(*region.Report){
		"ID":       func(r *region.Report) { r.ID = 0 },
		"version":  func(r *region.Report) { r.Epoch.Version = 0 },
		"leader":   func(r *region.Report) { r.Leader = 0 },
		"stranger": func(r *region.Report) { r.Leader = 99 },
		"learner":  func(r *region.Report) { r.Roles = &region.Roles{Learners: []uint64{99}} },
		"epoch":    func(r *region.Report) { r.Epoch.Version = region.MaxSequence + 1 },
		"conf_ver": func(r *region.Report) { r.Epoch.ConfVer = region.MaxSequence + 1 },
		"term":     func(r *region.Report) { r.Term = region.MaxSequence + 1 },
		"counter":  func(r *region.Report) { r.Counter = region.MaxSequence + 1 },
		"bytes":    func(r *region.Report) { r.Bytes = region.MaxRegionSize + 1 },
		"keys":     func(r *region.Report) { r.Keys = region.MaxRegionSize + 1 },
	} {
		l, good := newLog(t), regionmodel.Grid{}.Heartbeat(0, 1)
		bad := good
		spoil(&bad)
		result := l.command(Reports, encodeMessage(regionmodel.Message{Reports: []region.Report{bad, good, bad}}))
		_, refused, err := wire.DecodeVerdicts(result.Body, 3)
		require.NoError(t, err)
		require.Len(t, refused, 3, name)
		require.Equal(t, []region.Verdict{region.Invalid, region.SendInFull, region.Invalid},
			[]region.Verdict{refused[0].Verdict, refused[1].Verdict, refused[2].Verdict}, name)
	}
}

// A new leader replaces the log's last entries, which may have been read by then.
func TestEntriesReadBeforeTheirCommitChangeNoOutcome(t *testing.T) {
	eager, plain, world := newLog(t), newLog(t), regionmodel.NewWorld(1, 300)
	next := func() (entry []byte) {
		for len(entry) < aheadBytes {
			entry = AppendCommand(entry, Reports, encodeMessage(world.Next()))
		}
		Stamp(entry, Newest, plain.now)
		return entry
	}
	position := plain.position
	eager.Expect(position, nil)
	for _, count := range []int{1, 5, earlyEntries + 3, 2} {
		entries := make([][]byte, count)
		for i := range entries {
			entries[i] = next()
			eager.Appended(position+1+uint64(i), entries[i])
		}
		require.Len(t, eager.ahead.begun, min(count, earlyEntries))
		for i := (count + 1) / 2; i < count; i++ {
			if entries[i] = next(); i%3 == 0 {
				entries[i] = nil
			}
			eager.Appended(position+1+uint64(i), entries[i])
		}
		for i, entry := range entries {
			eager.Expect(position+1+uint64(i), entry)
		}
		for _, entry := range entries {
			position++
			want, err := plain.Apply(position, entry, true)
			require.NoError(t, err)
			got, err := eager.Apply(position, entry, true)
			require.NoError(t, err)
			require.Equal(t, fmt.Sprint(want), fmt.Sprint(got), "position %d", position)
		}
		// This takes up what was read for a position that a new leader has left empty.
		position++
		tick := entryOf(plain.now, nil)
		eager.Expect(position, tick)
		for _, l := range []*log{plain, eager} {
			_, err := l.Apply(position, tick, true)
			require.NoError(t, err)
		}
	}
	require.Equal(t, plain.snapshot(), eager.snapshot())
}

func TestABacklogIsReadAheadOfTheEntriesThatArriveBehindIt(t *testing.T) {
	l, long := newLog(t), make([]byte, aheadBytes)
	l.Appended(100, long)
	l.Expect(10, long)
	l.Appended(11, long)
	require.Empty(t, l.ahead.begun)
	require.Len(t, l.ahead.expected, 1)
}

// Under load some entries are always between the log and their commit.
func TestReadingEarlyResumesBeforeThePipelineIsEmpty(t *testing.T) {
	l := newLog(t)
	l.Expect(10, nil)
	l.Appended(11, make([]byte, earlyBytes+1))
	l.Appended(12, make([]byte, aheadBytes))
	require.Len(t, l.ahead.begun, 1)
	require.Error(t, l.ahead.begun[0].finish())
}
