package blockfile

import (
	"errors"
	"fmt"
	"io"
	"math"

	"quarry.example/quarry/internal/disk"
)

// PartialSuffix ends the name of a file that Save has not finished. After a
// crash such files are rubbish.
const PartialSuffix = ".partial"

// Save makes what write produces durable under name, whole or not at all, and
// returns its size.
func Save(folder disk.Folder, name string, pace disk.Pace, write func(io.Writer) error) (int64, error) {
	partial := name + PartialSuffix
	f, err := folder.Create(partial)
	if err != nil {
		return 0, err
	}
	if err = write(&disk.Trickle{File: f, Pace: pace}); err == nil {
		err = f.Sync()
	}
	size, sizeErr := f.Size()
	if err = errors.Join(err, sizeErr, f.Close()); err != nil {
		return 0, errors.Join(err, folder.Remove(partial))
	}
	if err := folder.Rename(partial, name); err != nil {
		return 0, err
	}
	return size, folder.Sync()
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
