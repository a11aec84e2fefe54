package commitorder

import (
	"bufio"
	"context"
	"errors"
	"io"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/tempfile"
	"quarry.example/quarry/region"
)

const (
	// A spill has at most maxRuns, of maxSpillBytes in all. Each is read in blocks of runBytes.
	maxRuns, maxSpillBytes, runBytes = 1024, 4 << 30, 4 << 10
	// headBytes is enough of a change to show its length and timestamp.
	headBytes = 15
)

var errSpillFull = errors.New("the file is full")

// spill keeps sorted runs of changes in a temporary file, which lasts only while there are any.
type spill struct {
	// The file is gone when life ends.
	life context.Context
	file *tempfile.File
	runs []*run
}

// run is what is left of one. next is the timestamp of its first change, and length that change's, or 0 at its end.
type run struct {
	*bufio.Reader
	next   region.Timestamp
	length int
	// paired says that each change is followed by one that has its previous value.
	paired bool
}

// add saves changes, which are in order, as a run.
func (s *spill) add(changes []region.Change) (err error) {
	if s.file == nil {
		if s.file, err = tempfile.New(s.life, "quarry-transactions-", runBytes); err != nil {
			return err
		}
	}
	if len(s.runs) == maxRuns || s.file.Blocks() >= maxSpillBytes/runBytes {
		return errSpillFull
	}
	section := s.file.Append()
	var encoded []byte
	for _, c := range changes {
		encoded = feedwire.AppendChange(encoded[:0], &c)
		if c.Before != nil {
			encoded = feedwire.AppendChange(encoded, &region.Change{Key: c.Key, Value: c.Before.Value, Deleted: !c.Before.Existed})
		}
		section.Add(encoded)
	}
	if err := section.Seal(); err != nil {
		return err
	}
	r := &run{Reader: bufio.NewReaderSize(section, 2*headBytes), paired: changes[0].Before != nil}
	if err = r.peek(); err == nil {
		s.runs = append(s.runs, r)
	}
	return err
}

func (s *spill) close() {
	if s.file != nil {
		s.file.Discard()
	}
	*s = spill{life: s.life}
}

func (r *run) peek() error {
	head, err := r.Peek(headBytes)
	if r.next, r.length = feedwire.TimestampOf(head), feedwire.ChangeBytes(head); len(head) == 0 && errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (r *run) pop() (region.Change, error) {
	c, err := r.read()
	if err != nil || !r.paired {
		return c, err
	}
	before, err := r.read()
	c.Before = &region.Before{Value: before.Value, Existed: !before.Deleted}
	return c, err
}

func (r *run) read() (region.Change, error) {
	encoded := make([]byte, r.length)
	if _, err := io.ReadFull(r, encoded); err != nil {
		return region.Change{}, err
	}
	changes, err := feedwire.ReadChanges(nil, encoded)
	if err != nil {
		return region.Change{}, err
	}
	return changes[0], r.peek()
}
