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
	Key     *string `json:"key,omitempty"`
	Value   *string `json:"value,omitempty"`
	Deleted bool    `json:"deleted,omitempty"`
	// Before is absent unless the feed has previous values. It is null if the key held none.
	Before    **string         `json:"before,omitempty"`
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
	if c.Before != nil {
		if line.Before = new(*string); c.Before.Existed {
			*line.Before = new(keytext.Format(c.Before.Value))
		}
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
		if c.Size()-len(c.Key) <= w.Size() {
			_ = lines.Encode(ChangeLine(c))
			continue
		}
		value, before := c.Value, c.Before
		if c.Value = nil; before != nil {
			c.Before = &region.Before{Existed: before.Existed}
		}
		var line bytes.Buffer
		_ = NewEncoder(&line).Encode(ChangeLine(c))
		if !c.Deleted {
			fillIn(w, &line, `,"value":"`, value)
		}
		if before != nil && before.Existed {
			fillIn(w, &line, `,"before":"`, before.Value)
		}
		_, _ = w.Write(line.Bytes())
	}
}

// fillIn writes a line as far as the opening of a field that is empty, and then that field's value.
func fillIn(w *bufio.Writer, line *bytes.Buffer, opening string, value []byte) {
	_, _ = w.Write(line.Next(bytes.LastIndex(line.Bytes(), []byte(opening)) + len(opening)))
	if !keytext.IsText(value) {
		_, _ = w.WriteString("0x")
		_, _ = hex.NewEncoder(w).Write(value)
		return
	}
	// Printable text has nothing else that JSON escapes.
	for _, b := range value {
		if b == '"' || b == '\\' {
			_ = w.WriteByte('\\')
		}
		_ = w.WriteByte(b)
	}
}

func (f Format) writeChanges(w io.Writer, changes []region.Change) error {
	lines := NewEncoder(w)
	for _, c := range changes {
		if err := lines.Encode(f.line(c)); err != nil {
			return err
		}
	}
	return nil
}
