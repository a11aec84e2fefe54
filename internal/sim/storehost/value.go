package storehost

import (
	"encoding/binary"
	"slices"

	"quarry.example/quarry/region"
)

// filler is a value of one random word, repeated. It is spelled out only while it is read, since the values of
// a busy host's open writes would not stay in the processor's cache.
type filler struct {
	word   uint64
	length int
}

// change returns the write with its value, which may be in scratch.
func (w *write) change(scratch *[]byte) region.Change {
	change := w.Change
	if length := w.filler.length; length > 0 {
		*scratch = binary.BigEndian.AppendUint64(slices.Grow((*scratch)[:0], length), w.filler.word)
		change.Value = (*scratch)[:length]
		for done := len(*scratch); done < length; {
			done += copy(change.Value[done:], change.Value[:done])
		}
	}
	return change
}
