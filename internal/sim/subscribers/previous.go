package subscribers

import (
	"cmp"
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/writetruth"
)

// claim is what one delivery said that its key held before. The key and value are hashes.
type claim struct {
	key, value uint64
	timestamp  region.Timestamp
	given      bool
}

func claimOf(c *region.Change) claim {
	made := claim{key: hashOfKey(c.Key), timestamp: c.Timestamp, given: c.Before != nil}
	if made.given {
		made.value = writetruth.HashValue(c.Before.Value, c.Before.Existed)
	}
	return made
}

func hashOfKey(key []byte) uint64 {
	hash, _ := writetruth.Fingerprint(&region.Change{Key: key, Deleted: true})
	return hash
}

func claimedKeys(g *Group) map[uint64][]version {
	keys := map[uint64][]version{}
	for _, s := range g.subscribers {
		for _, c := range s.claims {
			keys[c.key] = nil
		}
	}
	return keys
}

func byTimestamp(v version, ts region.Timestamp) int { return cmp.Compare(v.timestamp, ts) }

// noteVersion keeps each key's in order. Those of one host come so.
func (a *audit) noteVersion(w *writetruth.Write) {
	if len(a.versions) == 0 {
		return
	}
	key := hashOfKey(w.Key)
	if versions, claimed := a.versions[key]; claimed {
		at, _ := slices.BinarySearchFunc(versions, w.Timestamp, byTimestamp)
		a.versions[key] = slices.Insert(versions, at, version{timestamp: w.Timestamp, fingerprint: w.Fingerprint})
	}
}

func (a *audit) judgeClaims(s *subscriber, r *Result) {
	for _, c := range s.claims {
		versions, right := a.versions[c.key], c.value == 0
		if at, _ := slices.BinarySearchFunc(versions, c.timestamp, byTimestamp); at > 0 {
			right = writetruth.Combine(c.key, versions[at-1].timestamp, c.value) == versions[at-1].fingerprint
		}
		if r.CheckedPrevious++; !right || !c.given {
			r.WrongPrevious++
			r.note(s, "the change at %d came without the value that it replaced", c.timestamp)
		}
	}
}
