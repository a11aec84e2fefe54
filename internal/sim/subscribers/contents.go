package subscribers

import (
	"bytes"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/writetruth"
)

// contents checks what a subscriber is given before its first resolved timestamp, if it asked for that.
type contents struct {
	// awaited lasts until that timestamp.
	awaited   bool
	delivered digest
	lastKey   []byte
	unordered bool
}

func (c *contents) take(change *region.Change) {
	c.unordered = c.unordered || c.delivered.count > 0 && bytes.Compare(change.Key, c.lastKey) <= 0
	c.lastKey = append(c.lastKey[:0], change.Key...)
	_, fingerprint := writetruth.Fingerprint(change)
	c.delivered.add(digest{1, fingerprint})
}

// snapshot is the truth about some keys at one timestamp: the last write to each.
type snapshot map[string]version

type version struct {
	timestamp   region.Timestamp
	fingerprint uint64
	cell        int32
}

func (s snapshot) write(w *writetruth.Write, cell int32) {
	if s[string(w.Key)].timestamp < w.Timestamp {
		s[string(w.Key)] = version{w.Timestamp, w.Fingerprint, cell}
	}
}

// digests returns those of the live keys, by cell.
func (s snapshot) digests(cells int) []digest {
	digests := make([]digest, cells)
	for key, v := range s {
		if _, ifDeleted := writetruth.Fingerprint(&region.Change{Key: []byte(key), Timestamp: v.timestamp, Deleted: true}); ifDeleted != v.fingerprint {
			digests[v.cell].add(digest{1, v.fingerprint})
		}
	}
	return digests
}
