package sink

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"quarry.example/quarry/region"
)

// ownerDir has one entry, whose name is a hash of the subscription's name and then its Source.
// A folder from before v0.7.0 has an entry beside it, with ownerDir, a dash and that hash for a name.
const ownerDir = ".subscription"

func (f *folder) Check(_ context.Context, source Source) error {
	markers := f.lastMarkers(len(source.Cuts) + 1)
	marked := slices.Min(markers)
	if source.After != 0 && marked == 0 && slices.Max(markers) != 0 {
		return fmt.Errorf("some parts of %s have no marker, so they lack what came before --after: "+
			"leave --after out, and if that is refused too, send to a new folder", f.root)
	}
	f.source = source.byParts()
	err := f.claim(marked)
	f.source.After = 0 // The operator spoke only of the owner at the start.
	return err
}

// lastMarkers has one for each of so many parts, or 0 for a part that has had none. A subscription without parts counts as one.
func (f *folder) lastMarkers(parts int) (markers []region.Timestamp) {
	last := func(of *folder) region.Timestamp {
		entries, _ := os.ReadDir(of.dir)
		return of.lastMarker(entries)
	}
	for index := range parts {
		markers = append(markers, max(last(f.part(index)), last(f)))
	}
	return markers
}

// claim refuses another subscription's folder, and makes any other this one's. marked is the lowest of its last markers.
func (f *folder) claim(marked region.Timestamp) error {
	if err := makeDurably(f.root); err != nil {
		return err
	}
	name := fmt.Sprintf("%.8x", sha256.Sum256([]byte(f.subscription)))
	entries, err := os.ReadDir(f.root)
	if err != nil {
		return err
	}
	// Before v0.7.0, a marker that its reader had deleted left no trace.
	remade := !f.source.mayFollow(unnamed, cmp.Or(marked, f.source.After)) && !slices.ContainsFunc(entries, func(e os.DirEntry) bool { return e.Name() == ownerDir })
	for _, entry := range entries {
		if other, found := strings.CutPrefix(entry.Name(), ownerDir+"-"); found && (other != name || remade) {
			return anothers(f.root)
		}
	}
	dir, own := filepath.Join(f.root, ownerDir), name+"-"+f.source.String()
	owner, err := firstEntry(dir, own)
	if err != nil {
		return err
	}
	if source, sameName := strings.CutPrefix(owner, name+"-"); !sameName || !f.source.mayFollow(source, marked) {
		return anothers(f.root)
	}
	if owner != own {
		err = os.Rename(filepath.Join(dir, owner), filepath.Join(dir, own))
	}
	return errors.Join(err, syncDir(dir), syncDir(f.root))
}

// firstEntry makes dir with one entry, unless another has, and returns the name of the entry that it then has.
// A rename replaces no folder that has an entry, so of any that try at once, one succeeds.
func firstEntry(dir, name string) (string, error) {
	draft := dir + "." + rand.Text()
	defer os.RemoveAll(draft)
	if err := makeDurably(filepath.Join(draft, name)); err != nil {
		return "", err
	}
	if err := os.Rename(draft, dir); !errors.Is(err, os.ErrExist) {
		return name, err
	}
	entries, err := os.ReadDir(dir)
	if len(entries) == 0 {
		return "", err
	}
	return entries[len(entries)-1].Name(), err
}
