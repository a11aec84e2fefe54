package sink

import (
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

func writeChanges(w io.Writer, changes []region.Change) error {
	lines := NewEncoder(w)
	for _, c := range changes {
		if err := lines.Encode(ChangeLine(c)); err != nil {
			return err
		}
	}
	return nil
}
