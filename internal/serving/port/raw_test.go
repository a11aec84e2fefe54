package port

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAGRPCThatCannotReadAMessageInTwoStepsStopsTheStart(t *testing.T) {
	require.NoError(t, checkGRPC())
	defer func(check func() error) { checkGRPC = check }(checkGRPC)
	checkGRPC = checkStreamsAre[io.Seeker]
	_, err := Listen("127.0.0.1:0", nil)
	require.ErrorContains(t, err, "its streams are no io.Seeker")
}
