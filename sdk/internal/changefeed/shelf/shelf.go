// Package shelf keeps the long values of a subscription that a feed server makes on a caller's behalf.
//
// Such a value may wait long, for its previous value or for the caller's socket. So nobody ever waits for the memory that it takes:
// it gets all that it needs at once, or else goes to a file. In a change, a short ticket stands for it.
// The same memory, while it is free, lets a subscription ask about more short values at once.
package shelf

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"iter"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/internal/changefeed/tempfile"
	"quarry.example/quarry/internal/transport/refusal"
)

const (
	// ShortBytes is the longest change, and about the longest batch, that such a subscription holds by itself.
	ShortBytes = 256 << 10
	// Each byte of short changes takes roomCost, with what describes it and the question about it.
	roomCost = 2
	// PieceBytes is how much of a value is read at once.
	PieceBytes = 32 << 10
	// A ticket is a secret, which no stored value can therefore begin with, and a number.
	secretBytes, ticketBytes = 16, 24
)

// ErrNotKept ends a subscription whose long value has found neither memory nor a file.
var ErrNotKept = refusal.Unavailable.Because("this feed server has no memory for a long value, and its data folder does not keep it")

// Shelf belongs to the goroutine that reads the subscription.
type Shelf struct {
	dir    string
	memory *semaphore.Weighted
	secret [secretBytes]byte
	values map[uint64]*Value
	last   uint64
	// room is what it has taken for short values.
	room int
	// received counts the bytes of changes that have come.
	received atomic.Uint64
}

// New returns one that takes what is free of memory, and makes its files in dir. It must be closed.
func New(dir string, memory *semaphore.Weighted) *Shelf {
	s := &Shelf{dir: dir, memory: memory, values: map[uint64]*Value{}}
	_, _ = rand.Read(s.secret[:]) // It cannot fail.
	return s
}

type key struct{}

// With returns a context for a subscription that must use s.
func With(ctx context.Context, s *Shelf) context.Context { return context.WithValue(ctx, key{}, s) }

// Of returns a subscription's Shelf, or nil.
func Of(ctx context.Context) *Shelf {
	s, _ := ctx.Value(key{}).(*Shelf)
	return s
}

// Open returns the value that a change's bytes stand for, which is usually those.
func (s *Shelf) Open(given []byte) Value {
	if number, ok := s.numberOf(given); ok {
		return *s.values[number]
	}
	return InMemory(given)
}

// Received returns a count that rises whenever any of a change comes. It is safe for concurrent use.
func (s *Shelf) Received() uint64 { return s.received.Load() }

func (s *Shelf) numberOf(given []byte) (number uint64, isTicket bool) {
	if len(given) != ticketBytes || !bytes.HasPrefix(given, s.secret[:]) {
		return 0, false
	}
	return binary.LittleEndian.Uint64(given[secretBytes:]), true
}

// Bytes returns the length of all that it has. s may be nil.
func (s *Shelf) Bytes() (total int) {
	if s != nil {
		for _, v := range s.values {
			total += v.Length
		}
	}
	return total
}

// Keep drops every value but those whose tickets are among needed. s may be nil.
func (s *Shelf) Keep(needed iter.Seq[[]byte]) {
	if s == nil || len(s.values) == 0 {
		return
	}
	kept := map[uint64]bool{}
	for given := range needed {
		if number, ok := s.numberOf(given); ok {
			kept[number] = true
		}
	}
	for number, v := range s.values {
		if kept[number] {
			continue
		}
		if delete(s.values, number); v.file != nil {
			v.file.Discard()
		} else {
			s.memory.Release(int64(v.Length))
		}
	}
}

// FitRoom takes or gives back memory, so that a subscription which holds so many bytes of short changes may go on gathering them.
// It does without any that is not free. s may be nil.
func (s *Shelf) FitRoom(held int) {
	if s == nil {
		return
	}
	more := (held+ShortBytes/2)/ShortBytes*ShortBytes - s.room
	if more < 0 {
		s.memory.Release(int64(-more * roomCost))
	} else if more == 0 || !s.memory.TryAcquire(int64(more*roomCost)) {
		return
	}
	s.room += more
}

// Room returns about how many bytes of short changes the subscription may hold.
func (s *Shelf) Room() int { return ShortBytes + s.room }

// Close drops every value, and gives back its room.
func (s *Shelf) Close() {
	s.Keep(func(func([]byte) bool) {})
	s.FitRoom(0)
}

// begin adds a value that has yet to be written.
func (s *Shelf) begin(length int) (v *Value, ticket []byte, err error) {
	if v = (&Value{Length: length}); s.memory.TryAcquire(int64(length)) {
		v.data = make([]byte, 0, length)
	} else if v.file, err = tempfile.NewIn(context.Background(), s.dir, "value-", PieceBytes); err == nil {
		v.data = make([]byte, 0, PieceBytes)
	} else {
		return nil, nil, diskFailure(err)
	}
	s.last++
	s.values[s.last] = v
	return v, binary.LittleEndian.AppendUint64(bytes.Clone(s.secret[:]), s.last), nil
}

func diskFailure(err error) error {
	if err == nil {
		return nil
	}
	return refusal.Unavailable.Because("%s: %v", refusal.From(ErrNotKept).Cause, err)
}

// Value is in memory, or in a file.
type Value struct {
	Length int
	// data is all of it, or else a buffer for one of the file's blocks.
	data    []byte
	file    *tempfile.File
	written int
}

// InMemory returns data as a Value.
func InMemory(data []byte) Value { return Value{Length: len(data), data: data} }

// write adds some more, which must not take it past its length.
func (v *Value) write(more []byte) error {
	for len(more) > 0 {
		n := min(len(more), cap(v.data)-len(v.data))
		v.data, more, v.written = append(v.data, more[:n]...), more[n:], v.written+n
		if v.file != nil && (len(v.data) == PieceBytes || v.written == v.Length) {
			if err := v.file.WriteBlock(v.file.Blocks(), v.data[:PieceBytes]); err != nil {
				return diskFailure(err)
			}
			v.data = v.data[:0]
		}
	}
	return nil
}

// Whole returns all of it, unless it is in a file.
func (v Value) Whole() (data []byte, inMemory bool) { return v.data, v.file == nil }

// EachPiece lends it to use, PieceBytes at a time, until that fails.
func (v Value) EachPiece(use func([]byte) error) (err error) {
	for at := 0; at < v.Length && err == nil; at += PieceBytes {
		n := min(v.Length-at, PieceBytes)
		if v.file == nil {
			err = use(v.data[at : at+n])
		} else if err = diskFailure(v.file.ReadBlock(at/PieceBytes, v.data[:PieceBytes])); err == nil {
			err = use(v.data[:n])
		}
	}
	return err
}
