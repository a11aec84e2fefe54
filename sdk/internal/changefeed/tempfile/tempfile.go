// Package tempfile makes the files in which a subscription keeps what does not fit in memory.
package tempfile

import (
	"context"
	"os"
)

// New returns a file in the temporary folder. It is gone when ctx ends, or discard is called.
func New(ctx context.Context, prefix string) (file *os.File, discard func(), err error) {
	if file, err = os.CreateTemp("", prefix); err != nil {
		return nil, nil, err
	}
	// With no name it does not outlive a crash. Windows removes no file that is open.
	named := os.Remove(file.Name()) != nil
	needed, discard := context.WithCancel(ctx)
	context.AfterFunc(needed, func() {
		if _ = file.Close(); named {
			_ = os.Remove(file.Name())
		}
	})
	return file, discard, nil
}
