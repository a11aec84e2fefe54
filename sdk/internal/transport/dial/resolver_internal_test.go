package dial

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAProgramsOwnDefaultResolverIsUsed(t *testing.T) {
	usual := net.DefaultResolver
	usual.PreferGo, usual.Dial = true, failingDial("the first")
	defer func() { usual.PreferGo, usual.Dial, net.DefaultResolver = false, nil, usual }()
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: failingDial("the program's own")}
	_, err := hostNames.resolve(t.Context(), "ip", "quarry.invalid.")
	require.ErrorContains(t, err, "the program's own")
}

// failingDial reaches no name server.
func failingDial(cause string) func(context.Context, string, string) (net.Conn, error) {
	return func(context.Context, string, string) (net.Conn, error) { return nil, errors.New(cause) }
}
