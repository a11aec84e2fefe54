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

// idDir has one entry with a random name, since a folder may have several paths, and one path be another folder on each machine.
const idDir = ".id"

// stampName has one entry, whose name is the stamp of a Lineage.
const stampName = ".restored"

func (f *folder) Check(ctx context.Context, source Source) error {
	f.source = source.byParts()
	if _, err := f.checkStamp(); err != nil {
		return err
	}
	markers, err := f.lastMarkers(ctx, f.parts())
	if err != nil {
		return err
	}
	if err := source.checkMarked("parts of "+f.root, markers[:f.parts()]); err != nil {
		return err
	}
	// A new folder is left for Open to claim, since this sink may yet be refused for being aimed at it.
	used := slices.Max(markers) != 0 || f.hasOwner()
	if used {
		if err := f.claim(markers); err != nil {
			return err
		}
	}
	f.source.After = 0 // The operator spoke only of the owner at the start.
	name, err := firstEntry(filepath.Join(f.root, idDir), rand.Text())
	f.id = destinationID(name)
	return cmp.Or(err, syncDir(f.root), source.checkCaughtUp(f.root, f.id, markers[:f.parts()], used))
}

func (f *folder) ID() uint64 { return f.id }

// checkID refuses whatever else has come to be at the path since Check.
func (f *folder) checkID() error {
	name, err := onlyEntry(filepath.Join(f.root, idDir))
	if err == nil && f.id != 0 && destinationID(name) != f.id {
		return replaced(f.root)
	}
	return err
}

func (f *folder) checkStamp() (found string, err error) {
	if found, err = onlyEntry(filepath.Join(f.root, stampName)); err != nil {
		return "", err
	}
	return found, f.source.checkStamp(f.root, found)
}

// stamp leaves the cluster's, unless another has left one meanwhile.
func (f *folder) stamp() error {
	found, err := f.checkStamp()
	dir, own := filepath.Join(f.root, stampName), f.source.Lineage.stamp()
	switch {
	case err != nil || found == own:
		return err
	case found == "":
		_, err = firstEntry(dir, own)
	default:
		err = os.Rename(filepath.Join(dir, found), filepath.Join(dir, own))
	}
	return f.explain(errors.Join(err, syncDir(dir), syncDir(f.root)))
}

func (f *folder) hasOwner() bool {
	entries, _ := os.ReadDir(f.root)
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return strings.HasPrefix(entry.Name(), ownerDir) })
}

// parts counts a subscription without any as one.
func (f *folder) parts() int { return len(f.source.Cuts) + 1 }

// lastMarkers has one for each of so many parts and any others in the folder, or 0 for a part that has had none.
func (f *folder) lastMarkers(ctx context.Context, parts int) (markers []region.Timestamp, _ error) {
	whole, err := f.sight(ctx, 0)
	for index := 0; err == nil && index < region.MaxSubscriptionParts; index++ {
		part := f.part(index)
		if _, absent := os.Stat(part.dir); absent == nil || index < parts {
			var found sighting
			found, err = part.sight(ctx, 0)
			markers = append(markers, max(found.noted, whole.noted))
		}
	}
	return markers, err
}

// mayAdopt judges a folder that has been written, and does not say by which source: it is from before v0.7.0, or was copied without ownerDir.
func (f *folder) mayAdopt(markers []region.Timestamp) error {
	if f.source.After == 0 {
		return unclaimed(f.root)
	}
	skips := false
	for i, marker := range markers {
		// A part that the subscription lacks is left from one that had more.
		skips = skips || marker > cmp.Or(f.source.Checkpoints[i], f.source.After)
	}
	if skips && slices.Min(markers) != slices.Max(markers) {
		return fmt.Errorf("%s does not say which keys each part had, so one's marker could hide another's changes: "+
			"stop any sink that still writes it and try again, or send to a new folder", f.root)
	}
	return nil
}

// claim refuses another subscription's folder, and makes any other this one's.
func (f *folder) claim(markers []region.Timestamp) error {
	if err := makeDurably(f.root); err != nil {
		return err
	}
	name := hashOfName(f.subscription)
	entries, err := os.ReadDir(f.root)
	if err != nil {
		return err
	}
	written, claimed := slices.Max(markers) != 0, false
	for _, entry := range entries {
		other, found := strings.CutPrefix(entry.Name(), ownerDir+"-")
		if found && other != name {
			return anothers(f.root)
		}
		written, claimed = written || found, claimed || entry.Name() == ownerDir
	}
	if written && !claimed {
		if err := f.mayAdopt(markers); err != nil {
			return err
		}
	}
	dir, own := filepath.Join(f.root, ownerDir), ownerEntry(f.subscription, f.source)
	owner, err := firstEntry(dir, own)
	if err != nil {
		return err
	}
	if !f.source.mayReplace(owner, f.subscription, slices.Min(markers[:f.parts()])) {
		return anothersParts(f.root, f.keptCuts())
	}
	if owner != own {
		err = os.Rename(filepath.Join(dir, owner), filepath.Join(dir, own))
	}
	return errors.Join(err, syncDir(dir), syncDir(f.root))
}

func hashOfName(subscription string) string {
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(subscription)))
}

func ownerEntry(subscription string, source Source) string {
	return hashOfName(subscription) + "-" + source.String()
}

// mayReplace is mayFollow for an ownerEntry, which may be of another name.
func (s Source) mayReplace(owner, subscription string, marked region.Timestamp) bool {
	written, sameName := strings.CutPrefix(owner, hashOfName(subscription)+"-")
	return sameName && s.mayFollow(written, marked)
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
	return onlyEntry(dir)
}

// onlyEntry returns the name of the entry that firstEntry made, or nothing.
func onlyEntry(dir string) (string, error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, os.ErrNotExist) {
		return "", nil
	} else if len(entries) == 0 {
		return "", err
	}
	return entries[len(entries)-1].Name(), err
}
