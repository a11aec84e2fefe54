package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARenewalLosesNoHostUnasked(t *testing.T) {
	t.Chdir(t.TempDir())
	issue := func(want int, flags ...string) string {
		code, output := run(t, append([]string{"certs", "replica", "out"}, flags...)...)
		require.Equal(t, want, code, "%s: %s", flags, output)
		return output
	}
	issue(0, "--hosts=a.example,*.b.example,::1")
	require.Contains(t, issue(exitFailure, "--hosts=a.example,::1"), "*.b.example")
	issue(exitFailure, "--hosts=a.example,*.b.example")
	issue(0, "--hosts=0:0::1,A.example:7400,*.b.example,c.example")
	issue(0, "--hosts=c.example", "--overwrite")
}
