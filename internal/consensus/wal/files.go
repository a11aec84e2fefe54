package wal

import (
	"errors"
	"fmt"
	"io"
	"regexp"

	"quarry.example/quarry/server/internal/consensus/disk"
)

// FilePrefix starts the name of each of the log's files. The number after it
// means nothing: a segment's place in the log is in its header, so using a file
// again needs no rename.
const FilePrefix = "log-"

func fileName(number int) string { return fmt.Sprintf("%s%06d", FilePrefix, number) }

var fileDigits = regexp.MustCompile(`^` + FilePrefix + `(\d{6,})$`)

// Files picks the log's files from a folder's names. A number of more than six digits may be the
// date on somebody's rotated log, so such a file must also begin as a segment does.
func Files(folder disk.Folder, names []string) (files []string, err error) {
	for _, name := range names {
		ours := fileDigits.MatchString(name)
		if ours && len(name) > len(fileName(0)) {
			if ours, err = beginsAsSegment(folder, name); err != nil {
				return nil, fmt.Errorf("%s may be part of the log, so make it readable, or move it away if it is not the replica's: %w", name, err)
			}
		}
		if ours {
			files = append(files, name)
		}
	}
	return files, nil
}

func beginsAsSegment(folder disk.Folder, name string) (bool, error) {
	file, err := folder.OpenForReading(name)
	if err != nil {
		return false, err
	}
	head := make([]byte, len(segmentMagic))
	if _, err = file.ReadAt(head, 0); errors.Is(err, io.EOF) {
		err = nil
	}
	return string(head) == segmentMagic, errors.Join(err, file.Close())
}

// unusedName returns the lowest that the folder lacks, so that the numbers stay short.
func (l *Log) unusedName() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	for {
		l.nextFile++
		if name := fileName(l.nextFile); !l.found[name] && !l.found[name+"/"] {
			return name
		}
	}
}
