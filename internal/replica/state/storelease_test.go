package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

func (l *log) registerAt(address string, session uint64) error {
	l.reload()
	return l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 1, Address: address}, Session: session})
}

func (l *log) timestampFor(session uint64) error {
	l.reload()
	return l.command(AllocateTimestamps, wire.AppendUints(nil, 1, session)).Err
}

func TestALiveStoreKeepsItsAddress(t *testing.T) {
	const original, second = 10, 20
	heartbeat, _ := encode([]region.Report{report(1, "a", "b")})
	for name, signOfLife := range map[string]func(*log) error{
		"timestamps": func(l *log) error { return l.timestampFor(original) },
		"reports":    func(l *log) error { return l.command(Reports, heartbeat).Err },
	} {
		t.Run(name, func(t *testing.T) {
			l := newLog(t)
			require.NoError(t, l.registerAt("a:1", original))
			for tool := range uint64(2 * maxStoreSessions) {
				require.NoError(t, signOfLife(l))
				require.NoError(t, l.registerAt("a:1", 100+tool))
				l.now += time.Hour.Milliseconds()
				l.serve(2 * time.Second)
				require.ErrorIs(t, l.registerAt("b:1", second), refusal.Unavailable)
				require.ErrorIs(t, l.registerAt("b:1", 0), refusal.Unavailable)
			}
			l.serve(time.Second)
			require.NoError(t, l.registerAt("b:1", second))
		})
	}
}

func TestADeposedStoreGetsNoTimestamps(t *testing.T) {
	const original, second = 10, 20
	l := newLog(t)
	require.NoError(t, l.registerAt("a:1", original))
	require.NoError(t, l.timestampFor(original))
	require.NoError(t, l.registerAt("a:2", original), "a process can move its own store")
	require.NoError(t, l.timestampFor(original))
	l.serve(3 * time.Second)
	require.NoError(t, l.registerAt("b:1", second))
	require.ErrorIs(t, l.timestampFor(original), refusal.Fenced)
	require.NoError(t, l.timestampFor(second))
	require.ErrorIs(t, l.registerAt("a:2", original), refusal.Unavailable)
	require.ErrorIs(t, l.timestampFor(original), refusal.Fenced)

	l.serve(3 * time.Second)
	require.NoError(t, l.registerAt("a:2", original))
	require.NoError(t, l.timestampFor(original))
	require.ErrorIs(t, l.timestampFor(second), refusal.Fenced)
}

func TestAddressesThatCannotBeDialledAreRefused(t *testing.T) {
	l := newLog(t)
	for _, address := range []string{"a", "a:", "a:0", "a:65536", "a:x", " a:1", "tcp//a:1"} {
		require.ErrorIs(t, l.registerAt(address, 0), refusal.Invalid, address)
	}
}
