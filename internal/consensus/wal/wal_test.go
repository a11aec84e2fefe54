package wal

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/server/internal/consensus/disk"
	"quarry.example/quarry/server/internal/consensus/disk/memdisk"
)

const testSegmentBytes = 2048

// subject is a log beside the list of entries that it should hold.
type subject struct {
	testing.TB
	random   *rand.Rand
	disk     *memdisk.Disk
	log      *Log
	snapshot Position
	entries  []*pb.Entry // after the snapshot
	term     uint64
	// longShare is the chance that an entry is too long to be copied.
	longShare float64
	damage    error
}

func newSubject(t testing.TB, seed uint64) *subject {
	s := &subject{TB: t, random: rand.New(rand.NewPCG(seed, 0)), disk: memdisk.New(), term: 1}
	s.reopen()
	return s
}

// reopen returns the entries that the disk holds.
func (s *subject) reopen() (entries []*pb.Entry) {
	log, contents, err := Open(s.disk, Options{Snapshot: s.snapshot, SegmentBytes: testSegmentBytes, Salt: s.random.Uint64(), OnDamage: func(cause error) error {
		s.damage = cause
		return nil
	}})
	require.NoError(s, err)
	s.log = log
	for next := s.snapshot.Index + 1; next <= contents.Last.Index; next = s.snapshot.Index + 1 + uint64(len(entries)) {
		read, err := log.Read(next, contents.Last.Index+1, s.random.Uint64N(2000))
		require.NoError(s, err)
		entries = append(entries, read...)
	}
	for _, e := range entries {
		require.Equal(s, e.GetTerm(), contents.Terms.At(e.GetIndex()))
	}
	require.LessOrEqual(s, contents.State.Commit, contents.Last.Index)
	return entries
}

// write appends entries, having dropped the last few, and returns every list
// that the log may hold if the write is torn.
func (s *subject) write(drop, add int) (possible [][]*pb.Entry, err error) {
	possible = append(possible, s.entries)
	if drop > 0 {
		s.term++
	}
	kept := max(len(s.entries)-drop, 0)
	s.entries = s.entries[:kept:kept]
	for range add {
		data := bytes.Repeat([]byte{byte(s.random.Uint32())}, s.random.IntN(400))
		if s.longShare > 0 && s.random.Float64() < s.longShare {
			data = append(data, bytes.Repeat([]byte{1}, maxCopiedBytes)...)
		}
		s.entries = append(s.entries, &pb.Entry{Term: new(s.term), Index: new(s.snapshot.Index + 1 + uint64(len(s.entries))), Data: data})
		possible = append(possible, s.entries)
	}
	return possible, s.log.Write([]Update{{State: State{Term: s.term, Commit: s.snapshot.Index}, Entries: s.entries[kept:]}})
}

func (s *subject) mustWrite(drop, add int) {
	_, err := s.write(drop, add)
	require.NoError(s, err)
}

func (s *subject) release(count int) {
	if count > 0 {
		last := s.entries[count-1]
		s.snapshot, s.entries = Position{last.GetTerm(), last.GetIndex()}, s.entries[count:]
		s.log.Release(s.snapshot.Index)
	}
}

func same(a, b []*pb.Entry) bool {
	return slices.EqualFunc(a, b, func(x, y *pb.Entry) bool {
		return x.GetTerm() == y.GetTerm() && x.GetIndex() == y.GetIndex() && bytes.Equal(x.GetData(), y.GetData())
	})
}

func TestPowerLossKeepsWhatWasSyncedAndIsNeverCalledDamage(t *testing.T) {
	for seed := range uint64(204) {
		s := newSubject(t, seed)
		if seed >= 200 {
			s.longShare = 0.3
		}
		for range 10 {
			s.disk.FailAfter(s.random.IntN(40), memdisk.ErrPowerLoss)
			possible, err := [][]*pb.Entry{s.entries}, error(nil)
			for err == nil {
				s.release(s.random.IntN(len(s.entries)+1) / 2)
				possible = [][]*pb.Entry{s.entries}
				if s.log.WantsPrepare() && s.random.IntN(2) == 0 {
					err = s.log.Prepare(disk.Unpaced)
				} else {
					possible, err = s.write(max(s.random.IntN(12)-8, 0), 1+s.random.IntN(4))
				}
			}
			s.disk.FailAfter(0, nil)
			s.disk.PowerLoss(s.random)
			s.entries = s.reopen()
			require.NoError(t, s.damage, "seed %d", seed)
			require.True(t, slices.ContainsFunc(possible, func(p []*pb.Entry) bool { return same(p, s.entries) }), "seed %d", seed)
		}
	}
}

func TestWhatIsReadAfterAFailedSyncIsMadeDurable(t *testing.T) {
	s := newSubject(t, 1)
	s.disk.FailAfter(1, syscall.EIO)
	_, err := s.write(0, 3)
	require.ErrorIs(t, err, syscall.EIO)
	s.disk.FailAfter(0, nil)
	require.Len(t, s.reopen(), 3, "the page cache still holds them")
	s.disk.PowerLoss(s.random)
	require.True(t, same(s.entries, s.reopen()))
}

func TestAFlippedBitBeforeTheLastWriteIsReported(t *testing.T) {
	s := newSubject(t, 1)
	for range 12 {
		s.mustWrite(0, 2)
	}
	sound, entries := s.disk, s.entries
	reported := 0
	for _, segment := range s.log.live {
		for offset := 0; offset < int(segment.end); offset += 3 {
			s.disk, s.damage = sound.Copy(), nil
			s.disk.Rot(segment.name, offset)
			got := s.reopen()
			require.True(t, same(entries[:len(got)], got))
			if s.damage != nil {
				reported++
			} else {
				require.GreaterOrEqual(t, len(got), len(entries)-2, "%s, offset %d", segment.name, offset)
			}
		}
	}
	require.NotZero(t, reported)
}

func TestRotIsFoundWhenAnEntryIsReadBack(t *testing.T) {
	s := newSubject(t, 1)
	s.mustWrite(0, 2)
	s.disk.Rot(s.log.current().name, int(s.log.places[1].offset)+20)
	_, err := s.log.Read(1, 3, math.MaxUint64)
	require.ErrorIs(t, err, disk.ErrDamaged)
}

func TestASnapshotThatTheLogContradictsReplacesIt(t *testing.T) {
	s := newSubject(t, 1)
	s.mustWrite(0, 10)
	s.term, s.snapshot = 2, Position{Term: 2, Index: 5}
	s.entries = s.reopen()
	require.Empty(t, s.entries)
	s.mustWrite(0, 1)
	require.True(t, same(s.entries, s.reopen()))
	require.NoError(t, s.damage)
}

func TestFilesAreUsedAgain(t *testing.T) {
	s := newSubject(t, 1)
	for range 1000 {
		s.mustWrite(0, 2)
		s.release(max(len(s.entries)-10, 0))
	}
	names, err := s.disk.List()
	require.NoError(t, err)
	require.Less(t, len(names), 8, strings.Join(names, " "))
}

func FuzzOpen(f *testing.F) {
	s := newSubject(f, 1)
	s.mustWrite(0, 3)
	s.mustWrite(1, 2)
	valid := make([]byte, s.log.current().end)
	_, err := s.log.current().file.ReadAt(valid, 0)
	require.NoError(f, err)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, data []byte) {
		s := &subject{TB: t, random: rand.New(rand.NewPCG(1, 1)), disk: memdisk.New()}
		file, err := s.disk.Create(fileName(1))
		require.NoError(t, err)
		_, err = file.WriteAt(data, 0)
		require.NoError(t, err)
		first := s.reopen()
		s.damage = nil
		require.True(t, same(first, s.reopen()))
		require.NoError(t, s.damage, "opening repairs the log")
	})
}

func TestBytesAfterCountsAcrossSegments(t *testing.T) {
	s := newSubject(t, 1)
	for range 60 {
		s.mustWrite(0, 2)
	}
	s.release(30)
	require.Greater(t, len(s.log.live), 2)
	var records int64
	for _, e := range slices.Backward(s.entries) {
		require.InDelta(t, records, s.log.BytesAfter(e.GetIndex()), float64(len(s.log.live)*segmentHeaderBytes))
		records += int64(entryRecord(e, 0).size())
	}
	require.Zero(t, s.log.BytesAfter(math.MaxUint64))
	require.Equal(t, s.log.BytesAfter(s.snapshot.Index), s.log.BytesAfter(0))
}
