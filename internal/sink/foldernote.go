package sink

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"quarry.example/quarry/region"
)

const (
	// markedDir has the note, as folders, since readers may read and delete every file. One is named for the last timestamp that
	// was synced. Another is its seal, whose name has that timestamp, the file that it follows, and the identity of the seal itself.
	markedDir = ".marked"
	// sealedName in markedDir says that the note has a seal, which a copy can miss. A sink of v0.8.0 removes both with its first note.
	sealedName = "sealed"
)

// namesIn is empty for a folder that does not exist.
func namesIn(dir string) (names []string, _ error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

func (f *folder) sight(context.Context, region.Timestamp) (sighting, error) {
	found, _, err := f.readNote()
	if err != nil {
		return found, err
	}
	names, err := namesIn(f.dir)
	found.names = slices.DeleteFunc(names, func(name string) bool { return !isFiled(name) })
	if last := lastMarkerName(found.names); last != "" {
		text, _ := os.ReadFile(filepath.Join(f.dir, last)) // A reader may just have deleted it.
		found.marker = markerIn(text)
	}
	found.noted = max(found.noted, found.marker)
	return found, errors.Join(err, f.checkID())
}

func markerIn(text []byte) region.Timestamp {
	var line Line
	_ = json.Unmarshal(text, &line) // Anything else shows nothing.
	return line.Resolved
}

// readNote also returns the name of its seal, if that was made here. Any later entry is from a run that ended in the midst of a note.
func (f *folder) readNote() (found sighting, seal string, _ error) {
	names, err := namesIn(filepath.Join(f.dir, markedDir))
	if err != nil {
		return found, "", err
	}
	found.copied = slices.Contains(names, sealedName)
	var own region.Timestamp
	for _, name := range names {
		digits, rest, isSeal := strings.Cut(name, "@")
		number, _ := strconv.ParseUint(digits, 10, 64)
		if noted := region.Timestamp(number); noted > found.noted || noted == found.noted && isSeal {
			found.noted = noted
			found.follows, _, _ = strings.Cut(rest, "@")
		}
		if !isSeal || !found.copied {
			continue
		}
		holds, err := f.holdsSeal(name)
		if errors.Is(err, os.ErrNotExist) {
			return f.readNote() // A sink has just replaced it.
		} else if err != nil {
			return found, "", err
		}
		if holds && region.Timestamp(number) >= own {
			own, seal = region.Timestamp(number), name
		}
	}
	if seal != "" {
		found = sighting{noted: own, sealed: true}
	}
	return found, seal, nil
}

// holdsSeal goes by the inode alone where one of two machines that share a folder is told no time of birth.
func (f *folder) holdsSeal(name string) (bool, error) {
	identity, err := identityOf(filepath.Join(f.dir, markedDir, name))
	sealed := name[strings.LastIndex(name, "@")+1:]
	return err == nil && (strings.HasPrefix(identity, sealed) || strings.HasPrefix(sealed, identity)), err
}

// checkSeal is os.ErrNotExist if a copy has taken the folder's place.
func (f *folder) checkSeal() error {
	if f.seal == "" {
		return nil
	}
	holds, err := f.holdsSeal(f.seal)
	if err == nil && !holds {
		err = fmt.Errorf("the note's seal: %w", os.ErrNotExist)
	}
	return err
}

func (f *folder) goOnFrom(_ context.Context, found sighting, reach region.Timestamp) (err error) {
	f.marked, f.noted = reach, reach
	if !found.sealed {
		return f.explain(f.note(reach))
	}
	if _, f.seal, err = f.readNote(); err == nil && f.seal == "" {
		err = os.ErrNotExist
	}
	return f.explain(err)
}

func (*folder) vouching() string { return filepath.Join(markedDir, sealedName) }

// raiseNote fails if the folder is no longer the run's, though the note is high enough.
func (f *folder) raiseNote(resolved region.Timestamp) error {
	if resolved > f.noted {
		return f.explain(f.note(resolved))
	}
	_, err := os.Stat(f.drafts(f.files))
	return f.explain(errors.Join(err, f.checkSeal()))
}

// note adds entries to markedDir, and then removes those that it had.
func (f *folder) note(resolved region.Timestamp) error {
	dir, name := filepath.Join(f.dir, markedDir), fmt.Sprint(uint64(resolved))
	// The seal is made before the last is checked, so one that comes with a copy does not hold.
	draft := filepath.Join(f.drafts(f.files), "seal")
	if err := os.Mkdir(draft, 0o777); err != nil {
		return err
	}
	identity, err := identityOf(draft)
	if err = errors.Join(err, f.checkSeal(), makeInside(f.dir, markedDir)); err != nil {
		return err
	}
	earlier, err := namesIn(dir)
	if err != nil {
		return err
	}
	seal := strings.Join([]string{name, fileStem(f.run, f.files), identity}, "@")
	if err := os.Rename(draft, filepath.Join(dir, seal)); err != nil {
		return err
	}
	for _, plain := range []string{sealedName, name} {
		if at := slices.Index(earlier, plain); at >= 0 {
			earlier = slices.Delete(earlier, at, at+1)
		} else if err := f.placeFolder(filepath.Join(dir, plain)); err != nil {
			return err
		}
	}
	if err := syncDir(dir); err != nil {
		return err
	}
	f.noted, f.seal = resolved, seal
	for _, entry := range earlier {
		if entry != seal {
			_ = os.Remove(filepath.Join(dir, entry)) // Otherwise the next note does.
		}
	}
	return nil
}

// placeFolder makes an empty one, unless another run has taken over.
func (f *folder) placeFolder(path string) error {
	draft := filepath.Join(f.drafts(f.files), "folder")
	if err := os.Mkdir(draft, 0o777); err != nil {
		return err
	}
	return os.Rename(draft, path)
}

// makeInside makes a folder durably. It does not make the parent again, since that may have been a mount.
func makeInside(parent, name string) error {
	if err := os.Mkdir(filepath.Join(parent, name), 0o777); errors.Is(err, os.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return syncDir(parent)
}
