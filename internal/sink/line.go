package sink

import (
	"encoding/json"
	"io"
	"slices"
	"strconv"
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

// Buffer is a bufio.Writer or a bytes.Buffer.
type Buffer interface {
	io.Writer
	AvailableBuffer() []byte
}

// WriteChange writes a change's Line, in which a key or value that is not printable text is hex after 0x.
// It makes no copy of a long value, and leaves a failure for the buffer's Flush to report.
//
// Package json takes over three times as long, which was most of what a sink or a consumer over HTTP cost.
func WriteChange(w Buffer, c *region.Change) { _, _ = w.Write(appendChange(w, c, appendText)) }

// appendChange returns the end of a change's line, which has yet to be written.
func appendChange(w Buffer, c *region.Change, appendValue func(w Buffer, line, value []byte) []byte) []byte {
	line := appendText(w, append(w.AvailableBuffer(), `{"key":`...), c.Key)
	if c.Deleted {
		line = append(line, `,"deleted":true`...)
	} else {
		line = appendValue(w, append(line, `,"value":`...), c.Value)
	}
	if c.Before != nil && c.Before.Existed {
		line = appendValue(w, append(line, `,"before":`...), c.Before.Value)
	} else if c.Before != nil {
		line = append(line, `,"before":null`...)
	}
	line = strconv.AppendUint(append(line, `,"timestamp":"`...), uint64(c.Timestamp), 10)
	line = c.Timestamp.Time().UTC().AppendFormat(append(line, `","time":"`...), time.RFC3339Nano)
	return append(line, "\"}\n"...)
}

// appendText adds a key or value to the unwritten part of a line, and writes that part whenever it gets long.
func appendText(w Buffer, line, text []byte) []byte {
	encode, opening := encodingOf(keytext.IsText(text))
	return append(appendEncoded(w, append(line, opening...), text, encode), '"')
}

func appendEncoded(w Buffer, line, text []byte, encode func(line, text []byte) []byte) []byte {
	const pieceBytes = 2 << 10
	for ; len(text) > pieceBytes; text = text[pieceBytes:] {
		_, _ = w.Write(encode(line, text[:pieceBytes]))
		line = w.AvailableBuffer()
	}
	return encode(line, text)
}

// backslashes is how many go before each byte of printable text, which has nothing else that JSON escapes.
var backslashes = [256]uint8{'"': 1, '\\': 1}

// appendEscaped has no branch on the text, since in values that are JSON themselves one would often be mispredicted.
func appendEscaped(line, text []byte) []byte {
	end := len(line)
	line = slices.Grow(line, 2*len(text))[:end+2*len(text)]
	for _, b := range text {
		line[end] = '\\'
		end += int(backslashes[b])
		line[end] = b
		end++
	}
	return line[:end]
}

// writeChanges leaves a failure to write for the buffer's Flush to report.
func (f Format) writeChanges(w Buffer, changes []region.Change) {
	for i := range changes {
		if f.Debezium {
			_ = NewEncoder(w).Encode(f.event(changes[i])) // It has only text and numbers.
		} else {
			WriteChange(w, &changes[i])
		}
	}
}
