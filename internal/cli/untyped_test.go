package cli

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASettingForAFlagThatMustBeTypedIsNeverDroppedSilently(t *testing.T) {
	parser := newParser(t.Context(), new(commands), io.Discard, io.Discard, func(int) {})
	file := writeConfig(t, "from = \"d\"\npeers = 3")
	_, _, err := parsed(parser, "reset-range", "--config", file, "--to", "e", "--yes")
	require.ErrorContains(t, err, "--from: it is not taken from "+file)
	_, _, err = parsed(parser, "reset-range", "--config", file, "--from", "a", "--to", "e")
	require.NoError(t, err)
	_, _, err = parsed(parser, "reset-range", "--config", file, "--prefix", "a")
	require.NoError(t, err)

	values, said, err := parsed(parser, "rule set", "r", "--config", file, "--all")
	require.NoError(t, err)
	require.Zero(t, values["peers"])
	require.Contains(t, said, `ignoring "peers" in `+file)

	t.Setenv("QUARRY_TO", "e")
	_, _, err = parsed(parser, "reset-range", "--from", "d")
	require.ErrorContains(t, err, "--to: it is not taken from QUARRY_TO")
	t.Setenv("QUARRY_TO", "./changes")
	_, said, err = parsed(parser, "reset-range", "--from", "d")
	require.NoError(t, err)
	require.Contains(t, said, "for another command")
}
