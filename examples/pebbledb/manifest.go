package pebbledb

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// beforeFirstWrite is the number that precedes a new database's first.
const beforeFirstWrite = 9

// lastFlushed returns the number of the last write that needs no log. Only the manifests have it, since a compaction
// renumbers writes, and Pebble offers no way to read those.
func lastFlushed(dir string) (pebble.SeqNum, error) {
	current, err := pebble.Peek(dir, vfs.Default)
	if err != nil {
		return 0, err
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		return 0, err
	}
	// Each start flushes all that it finds, and then writes its options.
	flushed, started := uint64(beforeFirstWrite), numberOf(current.OptionsFilename)
	for _, file := range files {
		// The one before the current may have the last word from before the start.
		if !strings.HasPrefix(file.Name(), "MANIFEST-") || numberOf(file.Name()) > numberOf(current.ManifestFilename) {
			continue
		}
		edits, err := editsIn(filepath.Join(dir, file.Name()))
		if err != nil {
			return 0, err
		}
		for _, e := range edits {
			if flushed = max(flushed, e.lastInTables); e.nextFile <= started {
				flushed = max(flushed, e.lastWrite)
			}
		}
	}
	return pebble.SeqNum(flushed), nil
}

// numberOf is 0 for a name that has none.
func numberOf(file string) uint64 {
	_, digits, _ := strings.Cut(filepath.Base(file), "-")
	number, _ := strconv.ParseUint(digits, 10, 64)
	return number
}

// edit is a record of a manifest. lastWrite may not have been flushed, as the last in the tables that it adds has.
type edit struct{ nextFile, lastWrite, lastInTables uint64 }

// editsIn reads as far as it can, since a crash may have cut the last record short.
func editsIn(manifest string) (edits []edit, _ error) {
	contents, err := os.ReadFile(manifest)
	if err != nil {
		return nil, err
	}
	for records := record.NewReader(bytes.NewReader(contents), 0); ; {
		next, err := records.Next()
		if err != nil {
			return edits, nil
		}
		encoded, err := io.ReadAll(next)
		if err != nil {
			return edits, nil
		}
		e, err := decodeEdit(fields{bytes.NewBuffer(encoded)})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", manifest, err)
		}
		edits = append(edits, e)
	}
}

// These are the tags that the examples' databases have had.
const (
	comparerTag, logTag, nextFileTag, lastWriteTag, deletedTableTag, tableTag = 1, 2, 3, 4, 6, 103
	// endTag follows a table's optional fields.
	endTag = 1
)

func decodeEdit(f fields) (e edit, _ error) {
	for f.Len() > 0 {
		switch tag := f.number(); tag {
		case comparerTag:
			f.skipText()
		case logTag:
			f.number()
		case nextFileTag:
			e.nextFile = f.number()
		case lastWriteTag:
			e.lastWrite = f.number()
		case deletedTableTag:
			f.skipNumbers(2) // level and file
		case tableTag:
			e.lastInTables = max(e.lastInTables, f.lastInTable())
		default:
			return e, fmt.Errorf("no example store has written this, since it has the tag %d", tag)
		}
	}
	return e, nil
}

// fields is a record whose checksum has been checked.
type fields struct{ *bytes.Buffer }

func (f fields) lastInTable() uint64 {
	f.skipNumbers(3) // level, file and size
	f.skipText()     // first key
	f.skipText()     // last key
	_, last := f.number(), f.number()
	for f.number() > endTag {
		f.skipText()
	}
	return last
}

func (f fields) number() uint64 {
	number, _ := binary.ReadUvarint(f)
	return number
}

func (f fields) skipNumbers(count int) {
	for range count {
		f.number()
	}
}

func (f fields) skipText() { f.Next(int(f.number())) }
