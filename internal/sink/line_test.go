package sink

import (
	"bufio"
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
)

// changeLine is what WriteChange must agree with.
func changeLine(c region.Change) Line {
	line := Line{Key: new(keytext.Format(c.Key)), Deleted: c.Deleted, Timestamp: c.Timestamp, Time: c.Timestamp.Time().UTC()}
	if !c.Deleted {
		line.Value = new(keytext.Format(c.Value))
	}
	if c.Before != nil {
		if line.Before = new(*string); c.Before.Existed {
			*line.Before = new(keytext.Format(c.Before.Value))
		}
	}
	return line
}

func TestAChangesLineIsWhatPackageJSONWouldWrite(t *testing.T) {
	var changes []region.Change
	for _, text := range []string{"", "a", "0X", `,"value":"`, `,"before":"`, `\<é>"`, `"`, "\ufffd", "\x7f", "\u2028", "\xff", "\n"} {
		for _, times := range []int{1, 40, 3000} {
			key, value := []byte(text), bytes.Repeat([]byte(text), times)
			for _, before := range []*region.Before{nil, {}, {Existed: true}, {Existed: true, Value: bytes.Repeat([]byte(text), 3001-times)}} {
				changes = append(changes, region.Change{Key: key, Value: value, Timestamp: 7, Before: before}, region.Change{Key: key, Deleted: true, Timestamp: 471625052133261313, Before: before})
			}
		}
	}
	for _, c := range changes {
		var want, whole, pieced bytes.Buffer
		require.NoError(t, NewEncoder(&want).Encode(changeLine(c)))
		pieces := bufio.NewWriterSize(&pieced, 16)
		WriteChange(pieces, &c)
		WriteChange(&whole, &c)
		require.NoError(t, pieces.Flush())
		require.Equal(t, want.String(), whole.String())
		require.Equal(t, want.String(), pieced.String())
	}
}

func BenchmarkLine(b *testing.B) {
	c := region.Change{Key: []byte("user/1234567"), Value: bytes.Repeat([]byte(`"column17":"9f86d081884c7d65",`), 10), Timestamp: 471625052133261313}
	w := bufio.NewWriterSize(io.Discard, 64<<10)
	b.Run("json", func(b *testing.B) {
		for lines := NewEncoder(w); b.Loop(); {
			_ = lines.Encode(changeLine(c))
		}
	})
	b.Run("WriteChange", func(b *testing.B) {
		for b.Loop() {
			WriteChange(w, &c)
		}
	})
}
