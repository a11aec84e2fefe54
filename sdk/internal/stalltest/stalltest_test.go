package stalltest

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestATrialThatOnlyWaitsHasNoExcuse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stalled, err := watch(func() error {
			time.Sleep(time.Minute)
			return io.EOF
		})
		require.Zero(t, stalled)
		require.ErrorIs(t, err, io.EOF)
	})
}
