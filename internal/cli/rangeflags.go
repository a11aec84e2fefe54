package cli

import (
	"fmt"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/region"
)

// rangeFlags are for commands that take a range of keys.
type rangeFlags struct {
	From   Key `xor:"from" placeholder:"KEY" help:"First key of the range. Default: the start of the keyspace."`
	To     Key `xor:"to" placeholder:"KEY" help:"Key at which the range ends, itself left out. Default: the end of the keyspace."`
	Prefix Key `xor:"from,to" placeholder:"KEY" help:"The range of all keys that start with this."`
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

// feedFlags are for commands that say what a feed has.
type feedFlags struct {
	From   Key   `xor:"from" placeholder:"KEY" help:"First key of the range. Default: the start of the keyspace."`
	To     Key   `xor:"to" placeholder:"KEY" help:"Key at which the range ends, itself left out. Default: the end of the keyspace."`
	Prefix []Key `xor:"from,to" sep:"none" placeholder:"KEY" help:"All keys that start with this. It may be repeated."`
	Diff   bool  `help:"Add to each change the value that it replaced, as before."`
}

// keyRanges returns ranges that are in order and apart.
func (f *feedFlags) keyRanges() (ranges []region.Range, _ error) {
	if len(f.Prefix) == 0 {
		keys, err := (&rangeFlags{From: f.From, To: f.To}).keyRange()
		return []region.Range{keys}, err
	}
	for _, prefix := range f.Prefix {
		ranges = append(ranges, keymap.Prefix(prefix))
	}
	return keymap.Union(ranges), nil
}
