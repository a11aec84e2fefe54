package sink

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"quarry.example/quarry/server/internal/ops/keytext"
)

// cutsName has the flags that make a subscription with the same parts. A restored cluster may no longer know them.
const cutsName = ".parts"

func (s Source) splitFlags() string {
	flags := make([]string, len(s.Cuts))
	for i, cut := range s.Cuts {
		flags[i] = "--split-at " + keytext.Quote(cut)
	}
	return strings.Join(flags, " ")
}

// anothersParts is anothers for a destination that may have a cutsName.
func anothersParts(destination string, flags []byte) error {
	if len(flags) == 0 {
		return anothers(destination)
	}
	return fmt.Errorf("%w. Its parts are those of %s", anothers(destination), flags)
}

// keepCuts is for an open run. A crash may lose the file, which the next run writes again.
func (f *folder) keepCuts() error {
	flags, draft := f.source.splitFlags(), filepath.Join(f.drafts(f.files), cutsName)
	if string(f.keptCuts()) == flags {
		return nil
	}
	if err := os.WriteFile(draft, []byte(flags), 0o666); err != nil {
		return err
	}
	return os.Rename(draft, filepath.Join(f.root, cutsName))
}

func (f *folder) keptCuts() []byte {
	flags, _ := os.ReadFile(filepath.Join(f.root, cutsName)) // Without it, a refusal only says less.
	return flags
}

// keepCuts is for a path that is the subscription's.
func (b *bucket) keepCuts(ctx context.Context) error {
	object, flags := b.root.Join(cutsName), b.source.splitFlags()
	kept, version, err := object.Get(ctx)
	if err == nil && string(kept) != flags {
		_, err = object.Swap(ctx, version, []byte(flags))
	}
	return err
}
