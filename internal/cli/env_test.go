package cli

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func TestJSONLogsQuoteIDsAndTimestamps(t *testing.T) {
	var logs bytes.Buffer
	env, err := (&globalFlags{JSON: true}).env(t.Context(), nil, &logs)
	require.NoError(t, err)
	env.Logger.With("cluster", uint64(1<<60+1)).Info("joined", "after", region.Timestamp(1<<60+2), "count", 3)
	require.Contains(t, logs.String(), `"cluster":"1152921504606846977","after":"1152921504606846978","count":3`)
}
