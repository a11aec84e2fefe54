package blockfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"

	"quarry.example/quarry/server/internal/consensus/disk"
)

// PartialSuffix ends the name of a file that Save has not finished. After a
// crash such files are rubbish.
const PartialSuffix = ".partial"

// ErrVanished says that someone deleted a file while it was being written. The disk is not at fault.
var ErrVanished = errors.New("the unfinished file was deleted")

func vanished(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return ErrVanished
	}
	return err
}

// SpareFile is a retired file whose space the next large one takes over. Freeing
// and allocating that much space would stall the log's syncs.
const SpareFile = "spare"

// Retire disposes of a large file that is no longer read, if it is still there. Calls must not overlap.
func Retire(folder disk.Folder, name string, pace disk.Pace) error {
	return unlessGone(retire(folder, name, pace))
}

func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func retire(folder disk.Folder, name string, pace disk.Pace) error {
	switch f, err := folder.Open(name); {
	case errors.Is(err, fs.ErrPermission): // Its space cannot be written over.
		return folder.Remove(name)
	case err != nil:
		return err
	default:
		if err := f.Close(); err != nil {
			return err
		}
	}
	names, err := folder.List()
	if err != nil {
		return err
	}
	if slices.Contains(names, SpareFile) {
		return disk.RemoveSlowly(folder, name, pace)
	}
	return folder.Rename(name, SpareFile)
}

// Save makes what write produces durable under name, whole or not at all, and
// returns its size.
func Save(folder disk.Folder, name string, pace disk.Pace, write func(io.Writer) error) (int64, error) {
	f, err := folder.Create(name + PartialSuffix)
	if err != nil {
		return 0, err
	}
	return fill(folder, f, name, pace, write)
}

// SaveLarge is Save into the space of a retired file, if there is one.
func SaveLarge(folder disk.Folder, name string, pace disk.Pace, write func(io.Writer) error) (int64, error) {
	err := folder.Rename(SpareFile, name+PartialSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return Save(folder, name, pace, write)
	}
	// Its old name must be gone for good before its contents change.
	if err := errors.Join(err, folder.Sync()); err != nil {
		return 0, err
	}
	f, err := folder.Open(name + PartialSuffix)
	if err != nil {
		return 0, vanished(err)
	}
	return fill(folder, f, name, pace, write)
}

func fill(folder disk.Folder, f disk.File, name string, pace disk.Pace, write func(io.Writer) error) (int64, error) {
	w := &disk.Trickle{File: f, Pace: pace}
	err := write(w)
	if err == nil {
		err = errors.Join(f.Truncate(w.Written), f.Sync())
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return 0, errors.Join(err, unlessGone(disk.RemoveSlowly(folder, name+PartialSuffix, disk.Unpaced)))
	}
	if err := folder.Rename(name+PartialSuffix, name); err != nil {
		return 0, vanished(err)
	}
	return w.Written, folder.Sync()
}

// Load gives read the bytes of the named file, and returns its size.
func Load(folder disk.Folder, name string, read func(io.Reader) error) (int64, error) {
	f, err := folder.Open(name)
	if err != nil {
		return 0, err
	}
	size, err := f.Size()
	if err = errors.Join(err, read(io.NewSectionReader(f, 0, math.MaxInt64)), f.Close()); err != nil {
		return 0, fmt.Errorf("%s: %w", name, err)
	}
	return size, nil
}

// Check reads the whole named file, decodes its header and returns its size.
func Check(folder disk.Folder, name string, header any) (int64, error) {
	return Load(folder, name, func(r io.Reader) error { return Copy(io.Discard, r, header) })
}
