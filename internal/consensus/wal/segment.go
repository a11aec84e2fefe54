package wal

import (
	"errors"
	"slices"

	"quarry.example/quarry/server/internal/consensus/disk"
)

// A log that has written less than this share of a segment is too quiet to be
// worth preparing the next one for.
const quietShare = 64

// The write that fills a segment ends past it, so one part in overrunShare more is prepared.
const overrunShare = 32

// zeroBytes is the size of Prepare's writes. Linux sizes its cache pages by the
// write that creates them, and counts a whole one dirty at each later write.
const zeroBytes = 16 << 10

type segment struct {
	name   string
	file   disk.File
	header segmentHeader
	end    int64 // the offset after the last record; 0 until the header is written
	// prepared says that the file already owns the blocks it will be written to.
	prepared bool
	length   int64 // the file's
	// unit and continued are from its records of kindMeasured and kindContinued.
	unit      int64
	continued bool
}

func (l *Log) current() *segment { return l.live[len(l.live)-1] }

func (l *Log) wantsNewSegment() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	current := l.current()
	return current.end >= l.options.SegmentBytes || !current.prepared && l.spare() >= 0
}

// spare returns the position in l.free of a prepared file, or -1.
func (l *Log) spare() int {
	return slices.IndexFunc(l.free, func(s *segment) bool { return s.prepared })
}

// beginSegment moves on to a free file, or else a new one that grows as it is
// written. The header goes out with the next write.
func (l *Log) beginSegment() (previous *segment, err error) {
	next, err := l.takeFile()
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	header := segmentHeader{Sequence: 1, After: l.last, State: l.state}
	if len(l.live) > 0 {
		previous = l.current()
		previous.prepared = previous.prepared || previous.end >= l.options.SegmentBytes
		header.Sequence, header.PreviousEnd = previous.header.Sequence+1, uint64(previous.end)
	}
	header.Salt = l.options.Salt + header.Sequence
	l.live = append(l.live, &segment{name: next.name, file: next.file, prepared: next.prepared, length: next.length, header: header})
	return previous, nil
}

func (l *Log) takeFile() (*segment, error) {
	l.mu.Lock()
	if len(l.free) == 0 {
		l.mu.Unlock()
		return l.createFile()
	}
	defer l.mu.Unlock()
	i := max(l.spare(), 0)
	taken := l.free[i]
	l.free = slices.Delete(l.free, i, i+1)
	return taken, nil
}

func (l *Log) createFile() (*segment, error) {
	name := l.unusedName()
	file, err := l.folder.Create(name)
	if err != nil {
		return nil, err
	}
	if err := l.folder.Sync(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &segment{name: name, file: file}, nil
}

// WantsPrepare reports whether the log will soon need a file that it lacks.
func (l *Log) WantsPrepare() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.spare() < 0 && l.current().end >= l.options.SegmentBytes/quietShare
}

// Prepare fills a file with zeros for a later segment. Merely reserving the
// space would not do: the first write to each block would still be journalled.
func (l *Log) Prepare(pace disk.Pace) error {
	s, err := l.takeFile()
	if err != nil {
		return err
	}
	zeros := make([]byte, min(zeroBytes, l.options.SegmentBytes))
	w := disk.Trickle{File: s.file, Pace: pace}
	for length := l.options.SegmentBytes + l.options.SegmentBytes/overrunShare; err == nil && w.Written < length; {
		_, err = w.Write(zeros[:min(int64(len(zeros)), length-w.Written)])
	}
	if err == nil {
		err = s.file.Sync()
	}
	if s.length = max(s.length, w.Written); err == nil {
		err = l.lengthen(s, l.options.SegmentBytes)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.free = append(l.free, &segment{name: s.name, file: s.file, length: s.length, prepared: err == nil})
	return err
}
