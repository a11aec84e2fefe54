package sink

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// ownerDir has one entry, whose name is a hash of the subscription's name and then its Source.
// A folder from before v0.7.0 has an entry beside it, with ownerDir, a dash and that hash for a name.
const ownerDir = ".subscription"

func (f *folder) Check(_ context.Context, source Source) error {
	if source.SkipsContents && source.ID != 0 && f.isHalfSeeded(len(source.Cuts)+1) {
		return fmt.Errorf("some parts of %s have no marker, so their contents are still owed: leave --after out", f.root)
	}
	f.source = source.byParts()
	err := f.claim()
	f.source.Continues = false // The operator spoke only of the owner at the start.
	return err
}

// isHalfSeeded says whether only some of so many parts have had a marker.
func (f *folder) isHalfSeeded(parts int) bool {
	marked := 0
	for index := range parts {
		part := f.part(index)
		if entries, _ := os.ReadDir(part.dir); part.lastMarker(entries) != 0 {
			marked++
		}
	}
	return 0 < marked && marked < parts
}

// claim refuses another subscription's folder, and makes any other this one's.
func (f *folder) claim() error {
	if err := makeDurably(f.root); err != nil {
		return err
	}
	name := fmt.Sprintf("%.8x", sha256.Sum256([]byte(f.subscription)))
	entries, err := os.ReadDir(f.root)
	if err != nil {
		return err
	}
	remade := !f.source.mayFollow(unnamed) && !slices.ContainsFunc(entries, func(e os.DirEntry) bool { return e.Name() == ownerDir })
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
	if source, sameName := strings.CutPrefix(owner, name+"-"); !sameName || !f.source.mayFollow(source) {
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
