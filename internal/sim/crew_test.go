package sim

import (
	"io"
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/sim/workload"
)

func TestACallToASilentWorkerEndsAndIsNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, far) }()
		l := newRun(t.Context(), Config{Workload: workload.Default()}).newLink(near)
		defer l.hangUp()
		require.ErrorContains(t, l.call(t.Context(), "CheckFeeds", none, nil), "CheckFeeds: no answer for 1m3")
	})
}
