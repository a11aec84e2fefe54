package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"

	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/consensus/disk"
	"quarry.example/quarry/server/internal/objects"
)

// place is where a backup is kept, or a series of them: on a disk, or in S3.
type place interface {
	fmt.Stringer
	// open fails with os.ErrNotExist if there is nothing.
	open(ctx context.Context) (io.ReadCloser, error)
	// stagingFolder refuses a place that can hold no backup. Otherwise it returns where to write one until it is whole.
	stagingFolder() (string, error)
	// replace puts a whole backup there, durably.
	replace(ctx context.Context, staged *os.File, size int64) error
	remove(ctx context.Context) error

	// list takes the place for a folder, which it makes if need be. It returns in order the names that begin with prefix.
	list(ctx context.Context, prefix string) ([]string, error)
	join(name string) place
}

func openPlace(typed string) (place, error) {
	if !objects.IsURL(typed) {
		return onDisk(typed), nil
	}
	path, err := objects.Config{Tries: 3}.Open(typed)
	return inBucket{path}, err
}

type onDisk string

func (p onDisk) String() string                              { return string(p) }
func (p onDisk) open(context.Context) (io.ReadCloser, error) { return os.Open(string(p)) }
func (p onDisk) remove(context.Context) error                { return os.Remove(string(p)) }
func (p onDisk) join(name string) place                      { return onDisk(filepath.Join(string(p), name)) }

func (p onDisk) stagingFolder() (string, error) {
	if info, err := os.Stat(string(p)); strings.HasSuffix(string(p), "/") || err == nil && !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is a folder or a device, and a backup is a file", p)
	}
	path, err := disk.FollowLinks(string(p))
	if err != nil {
		return "", fmt.Errorf("cannot write %s: %w", p, err)
	}
	if consensus.OwnsFile(path) {
		return "", fmt.Errorf("%s is a name that the replica in that folder uses; save the backup elsewhere", path)
	}
	return filepath.Dir(path), nil
}

func (p onDisk) replace(_ context.Context, staged *os.File, _ int64) error {
	path, err := disk.FollowLinks(string(p))
	if err == nil {
		err = staged.Sync()
	}
	if err == nil {
		err = os.Rename(staged.Name(), path)
	}
	if err != nil {
		return err
	}
	if err := disk.SyncDir(filepath.Dir(path)); err != nil {
		return fmt.Errorf("%s may not outlast a loss of power: %w", p, err)
	}
	return nil
}

func (p onDisk) list(_ context.Context, prefix string) (names []string, _ error) {
	if err := disk.MakeDir(string(p)); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(string(p))
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

type inBucket struct{ objects.Path }

func (p inBucket) remove(ctx context.Context) error { return p.Remove(ctx) }
func (p inBucket) join(name string) place           { return inBucket{p.Join(name)} }

func (p inBucket) open(ctx context.Context) (io.ReadCloser, error) {
	if _, err := p.stagingFolder(); err != nil {
		return nil, err
	}
	content, _, err := p.Read(ctx)
	if errors.Is(err, objects.ErrDenied) {
		err = fmt.Errorf("%w Allow reading it, and listing the bucket, without which a missing object is denied too. A backup with --overwrite needs neither", err)
	}
	return content, err
}

func (p inBucket) stagingFolder() (string, error) {
	if p.IsFolder() {
		return "", fmt.Errorf("%s/ is a bucket or a folder, and a backup is an object in it", p)
	}
	return os.TempDir(), nil
}

func (p inBucket) replace(ctx context.Context, staged *os.File, size int64) error {
	// On some servers an object hides those below its name. With --overwrite, whoever may write need not be allowed to list.
	if below, _ := p.List(ctx, "", 1); len(below) > 0 {
		return fmt.Errorf("%s is a folder, and a backup is an object in it", p)
	}
	return p.Put(ctx, io.NewSectionReader(staged, 0, size))
}

func (p inBucket) list(ctx context.Context, prefix string) ([]string, error) {
	return p.List(ctx, prefix, math.MaxInt)
}
