package cli

import (
	"errors"
	"fmt"

	"github.com/alecthomas/kong"

	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/region"
)

// rangeFlags are for commands that take a range of keys.
type rangeFlags struct {
	From   Key `placeholder:"KEY" help:"First key of the range. Default: the start of the keyspace."`
	To     Key `placeholder:"KEY" help:"Key at which the range ends, itself left out. Default: the end of the keyspace."`
	Prefix Key `placeholder:"KEY" help:"The range of all keys that start with this."`
}

// AfterApply chooses between a prefix and the two ends, by where each was set.
func (f *rangeFlags) AfterApply(ctx *kong.Context) error {
	prefix, ends := sourceOf(ctx, "prefix"), max(sourceOf(ctx, "from"), sourceOf(ctx, "to"))
	switch {
	case prefix > ends:
		f.From, f.To = nil, nil
	case prefix < ends:
		f.Prefix = nil
	case prefix != unset:
		return errors.New("--prefix can't be used together with --from or --to")
	}
	return nil
}

func (f *rangeFlags) keyRange() (region.Range, error) {
	if len(f.Prefix) > 0 {
		return keymap.Prefix(f.Prefix), nil
	}
	keys := region.Range{Start: f.From, End: f.To}
	if err := keys.Validate(); err != nil {
		return keys, fmt.Errorf("--from and --to: %w", err)
	}
	return keys, nil
}
