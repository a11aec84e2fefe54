package writetruth

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

type collected struct {
	keys    []string
	outages []int64
}

func (c *collected) Write(w Write)   { c.keys = append(c.keys, string(w.Key)) }
func (c *collected) Outage(o Outage) { c.outages = append(c.outages, o.ToMicros) }

func put(key string) func(int) region.Change {
	return func(int) region.Change { return region.Change{Key: []byte(key), Timestamp: 1} }
}

func TestAKillLeavesExactlyWhatCommitted(t *testing.T) {
	dir := t.TempDir()
	j, err := Open(dir)
	require.NoError(t, err)
	j.Saving(1, 1, put("saved"))
	j.Saved(1, time.Now())
	j.Saving(2, 1, put("synced, not yet noted"))
	j.Saving(3, 1, put("never synced"))
	j.Saving(4, 1, put("torn"))
	require.NoError(t, j.file.Close())
	require.NoError(t, os.Truncate(filepath.Join(dir, fileName), j.size-3))

	j, err = Open(dir)
	require.NoError(t, err)
	defer j.Close()
	j.Recovered(2)
	j.Saving(3, 1, put("after the restart"))
	j.Saved(3, time.Now())
	j.Leaderless(region.Range{End: []byte("m")}, time.UnixMicro(5))
	j.Leaderless(region.Range{Start: []byte("m")}, time.UnixMicro(5))
	j.Led(region.Range{End: []byte("m")}, time.UnixMicro(9))

	var exported bytes.Buffer
	var got collected
	require.NoError(t, j.Export(&exported, region.Range{}))
	require.NoError(t, Read(&exported, &got))
	require.Equal(t, collected{[]string{"saved", "synced, not yet noted", "after the restart"}, []int64{9, math.MaxInt64}}, got)
}

func TestFingerprintsTellChangesApart(t *testing.T) {
	seen := map[uint64]bool{}
	for _, c := range []region.Change{
		{Key: []byte("a"), Timestamp: 1}, {Key: []byte("b"), Timestamp: 1}, {Key: []byte("a"), Timestamp: 2},
		{Key: []byte("a"), Timestamp: 1, Deleted: true}, {Key: []byte("a"), Timestamp: 1, Value: []byte("v")},
	} {
		_, whole := Fingerprint(&c)
		require.False(t, seen[whole])
		seen[whole] = true
	}
}

func FuzzRead(f *testing.F) {
	f.Add(uint8(opSaving), []byte{1, 2, 1, 'k', 3, 4})
	f.Fuzz(func(t *testing.T, op uint8, body []byte) {
		data := appendFrame(nil, wire.Op(op), func(buf []byte) []byte { return append(buf, body...) })
		data = appendFrame(data, opRecovered, func(buf []byte) []byte { return wire.AppendUints(buf, math.MaxUint64) })
		var got collected
		_ = Read(bytes.NewReader(data), &got)
		require.LessOrEqual(t, len(got.keys), len(body))
	})
}
