package disk

import "errors"

const (
	// TrickleBytes is the most that background work leaves unsynced. A sync of
	// the log may have to wait for that much of somebody else's data.
	TrickleBytes = 512 << 10
	// shrinkBytes is how much of a large file is freed in one step.
	shrinkBytes = 2 << 20
)

// Pace is told of each step of background work, in bytes, and may sleep to
// spread the work out. An error abandons the work.
type Pace func(bytes int) error

// Unpaced is the Pace of work that competes with nothing.
func Unpaced(int) error { return nil }

// Trickle writes a file from its start, syncing and pacing as it goes. The
// caller syncs the end.
type Trickle struct {
	File File
	Pace Pace
	// Written counts the bytes so far.
	Written int64
}

// Write implements io.Writer.
func (t *Trickle) Write(p []byte) (done int, err error) {
	for done < len(p) && err == nil {
		room := TrickleBytes - int(t.Written%TrickleBytes)
		var n int
		n, err = t.File.WriteAt(p[done:min(done+room, len(p))], t.Written)
		done, t.Written = done+n, t.Written+int64(n)
		if err == nil && n == room {
			err = errors.Join(t.File.Sync(), t.Pace(TrickleBytes))
		}
	}
	return done, err
}

// RemoveSlowly frees a large file a piece at a time, because freeing it at once
// holds the file system's journal for as long as that takes.
func RemoveSlowly(folder Folder, name string, pace Pace) error {
	f, err := folder.Open(name)
	if err != nil {
		return err
	}
	// The name goes first, so that a crash never leaves half a file.
	if err := errors.Join(folder.Remove(name), folder.Sync()); err != nil {
		return errors.Join(err, f.Close())
	}
	size, err := f.Size()
	for ; err == nil && size > shrinkBytes; size -= shrinkBytes {
		err = errors.Join(f.Truncate(size-shrinkBytes), f.Sync(), pace(TrickleBytes))
	}
	return errors.Join(err, f.Close())
}
