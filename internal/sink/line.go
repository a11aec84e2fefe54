package sink

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"io"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
)

// Line is a change or a resolved timestamp, in JSON. Timestamps are strings, because they are too large
// for a JSON number to hold exactly.
type Line struct {
	Key       *string          `json:"key,omitempty"`
	Value     *string          `json:"value,omitempty"`
	Deleted   bool             `json:"deleted,omitempty"`
	Timestamp region.Timestamp `json:"timestamp,omitempty,string"`
	Resolved  region.Timestamp `json:"resolved,omitempty,string"`
	Time      time.Time        `json:"time"`
	Receipt   *Receipt         `json:"receipt,omitempty"`
}

// ChangeLine has a key or value that is not printable text as hex after 0x.
func ChangeLine(c region.Change) Line {
	line := Line{Key: new(keytext.Format(c.Key)), Deleted: c.Deleted, Timestamp: c.Timestamp, Time: c.Timestamp.Time().UTC()}
	if !c.Deleted {
		line.Value = new(keytext.Format(c.Value))
	}
	return line
}

// ResolvedLine is the line of a resolved timestamp.
func ResolvedLine(resolved region.Timestamp) Line {
	return Line{Resolved: resolved, Time: resolved.Time().UTC()}
}

// NewEncoder returns an encoder of lines.
func NewEncoder(w io.Writer) *json.Encoder {
	lines := json.NewEncoder(w)
	lines.SetEscapeHTML(false)
	return lines
}

// WriteInPieces writes the changes' lines, and makes no copy of a long value. It leaves a failure for Flush to report.
func WriteInPieces(w *bufio.Writer, changes []region.Change) {
	lines := NewEncoder(w)
	for _, c := range changes {
		value := c.Value
		if c.Deleted || len(value) <= w.Size() {
			_ = lines.Encode(ChangeLine(c))
			continue
		}
		c.Value = nil
		var line bytes.Buffer
		_ = NewEncoder(&line).Encode(ChangeLine(c))
		const opening = `,"value":"`
		_, _ = w.Write(line.Next(bytes.LastIndex(line.Bytes(), []byte(opening)) + len(opening)))
		if keytext.IsText(value) {
			// Printable text has nothing else that JSON escapes.
			for _, b := range value {
				if b == '"' || b == '\\' {
					_ = w.WriteByte('\\')
				}
				_ = w.WriteByte(b)
			}
		} else {
			_, _ = w.WriteString("0x")
			_, _ = hex.NewEncoder(w).Write(value)
		}
		_, _ = w.Write(line.Bytes())
	}
}

func writeChanges(w io.Writer, changes []region.Change) error {
	lines := NewEncoder(w)
	for _, c := range changes {
		if err := lines.Encode(ChangeLine(c)); err != nil {
			return err
		}
	}
	return nil
}
