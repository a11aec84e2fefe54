package sink

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"quarry.example/quarry/region"
)

// A folder or bucket has a note of how far it goes, since readers may delete its files. A copy that is made while a sink writes
// can have a later note than files, and nothing in its contents tells that from a reader's work. So each note has a seal:
// something that the file system or server gave it, and gives anew to a copy. The one rule is:
//
//	A note is believed where it was written. A copy goes as far as its files show, or as the operator says.
//
// Finding that out changes nothing. TestEveryShortHistoryOfAFolder checks the rule.

var (
	errUnshown = errors.New("its files do not show how far it goes")
	errHole    = errors.New("a file is missing")
)

// sighting is what one look at a part's folder or path has found.
type sighting struct {
	// noted is the note, or the last marker if that is later. No marker has passed it.
	noted region.Timestamp
	// sealed says that the note was written here. copied says that it was not. An older release's is neither, and is believed.
	sealed, copied bool

	// The rest matters only for a copy. names are its files in order, and marker is in the last of those that has one.
	names  []string
	marker region.Timestamp
	// follows is the stem of the last file that the note's run had published before it.
	follows string
}

// shown returns how far it is sure to have had every change, unless it has a hole.
func (s sighting) shown() region.Timestamp {
	if !s.copied || slices.ContainsFunc(s.names, func(name string) bool { return stemOf(name) == s.follows }) {
		return s.noted
	}
	return s.marker
}

// reach returns the timestamp after which a run sends changes. word is the operator's that readers have had that marker,
// or 0, and needed is what the subscription will not send again.
func (s sighting) reach(word, needed region.Timestamp) (region.Timestamp, error) {
	if hole := s.hole(); hole != "" {
		return 0, fmt.Errorf("%w before %s", errHole, hole)
	}
	reach := min(max(s.shown(), word), s.noted)
	if reach < s.noted && (word == 0 || reach < needed) {
		return 0, errUnshown
	}
	return reach, nil
}

// hole returns the name of a copy's first file that does not follow the one before it, or nothing. A listing can miss a file that appears during it.
func (s sighting) hole() string {
	for i := 1; s.copied && i < len(s.names); i++ {
		run, number := numbersOf(s.names[i-1])
		nextRun, _ := numbersOf(s.names[i])
		if nextRun != run {
			number = 0
		}
		if stemOf(s.names[i]) != fileStem(nextRun, number+1) {
			return s.names[i]
		}
	}
	return ""
}

// fileStem is the name of a run's file, without its extension. They are numbered from 1.
func fileStem(run region.Timestamp, number int) string {
	return fmt.Sprintf("%020d-%010d", run, number)
}

func fileName(run region.Timestamp, number int, extension string) string {
	return fileStem(run, number) + "." + extension
}

func stemOf(name string) string {
	stem, _, _ := strings.Cut(name, ".")
	return stem
}

func numbersOf(name string) (run region.Timestamp, number int) {
	_, _ = fmt.Sscanf(name, "%d-%d", (*uint64)(&run), &number) // Any other name has zeros.
	return run, number
}

// lastMarkerName returns nothing if none of the files has a marker.
func lastMarkerName(names []string) string {
	for _, name := range slices.Backward(names) {
		if strings.HasSuffix(name, ".resolved") {
			return name
		}
	}
	return ""
}

// isFiled says whether a sink gave the name. Readers may keep their own files beside those.
func isFiled(name string) bool {
	run, number := numbersOf(name)
	return name == fileName(run, number, "jsonl") || name == fileName(run, number, "resolved")
}
