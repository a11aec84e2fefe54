package state

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/legacy"
)

func (l *log) registerAt(address string, session uint64) error {
	l.reload()
	return l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 1, Address: address}, Session: session})
}

// relabel gives the store at a:1 a label that it did not give itself.
func (l *log) relabel(session uint64) error {
	l.reload()
	store := &quarryv1.Store{Id: 1, Address: "a:1", Labels: map[string]string{"zone": "west"}}
	return l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: store, Session: session})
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
			l := newLogAt(t, Version5)
			require.NoError(t, l.registerAt("a:1", original))
			for tool := range uint64(2 * legacy.MaxStoreSessions) {
				require.NoError(t, signOfLife(l))
				require.NoError(t, l.relabel(100+tool))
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

// Each registration fences the process before it, so only reports can show that the store lives.
func TestAStoreThatReportsKeepsItsAddressThoughOthersRegisterThere(t *testing.T) {
	heartbeat, _ := encode([]region.Report{report(1, "a", "b")})
	l := newLogAt(t, Version5)
	require.NoError(t, l.registerAt("a:1", 10))
	for other := range uint64(2 * legacy.MaxStoreSessions) {
		require.NoError(t, l.command(Reports, heartbeat).Err)
		require.NoError(t, l.registerAt("a:1", 100+other))
		l.now += time.Hour.Milliseconds()
		l.serve(2 * time.Second)
		require.ErrorIs(t, l.registerAt("b:1", 20), refusal.Unavailable)
		require.ErrorIs(t, l.registerAt("b:1", 0), refusal.Unavailable)
	}
	l.serve(time.Second)
	require.NoError(t, l.registerAt("b:1", 20))
}

func TestADeposedStoreGetsNoTimestamps(t *testing.T) {
	for _, version := range []Version{Version5, Newest} {
		depose(t, newLogAt(t, version))
	}
}

func depose(t *testing.T, l *log) {
	const original, second = 10, 20
	require.NoError(t, l.registerAt("a:1", original))
	require.NoError(t, l.timestampFor(original))
	require.NoError(t, l.registerAt("a:2", original), "a process can move its own store")
	require.NoError(t, l.timestampFor(original))
	l.serve(3 * time.Second)
	require.NoError(t, l.registerAt("b:1", second))
	require.ErrorIs(t, l.timestampFor(original), refusal.Fenced)
	require.NoError(t, l.timestampFor(second))
	require.ErrorIs(t, l.registerAt("a:2", original), refusal.Fenced)
	require.ErrorIs(t, l.timestampFor(original), refusal.Fenced)

	l.serve(3 * time.Second)
	require.ErrorIs(t, l.registerAt("a:2", original), refusal.Fenced, "a fence is for good")
	require.ErrorIs(t, l.timestampFor(original), refusal.Fenced)
	require.NoError(t, l.timestampFor(second))
}

func TestAStoreThatIsReplacedAtItsAddressGetsNoTimestamps(t *testing.T) {
	const original, second = 10, 20
	for name, replace := range map[string]func(*log) error{
		"with the same labels": func(l *log) error { return l.registerAt("a:1", second) },
		"with other labels":    func(l *log) error { return errors.Join(l.relabel(second), l.timestampFor(second)) },
		"after many tools": func(l *log) (err error) {
			for tool := range uint64(2 * legacy.MaxStoreSessions) {
				err = errors.Join(err, l.relabel(100+tool))
			}
			return errors.Join(err, l.registerAt("a:1", second), l.timestampFor(second))
		},
		"before the upgrade": func(l *log) error {
			l.version = Version2
			err := errors.Join(l.registerAt("a:1", second), l.timestampFor(second), l.timestampFor(original))
			l.version = Version5
			return errors.Join(err, l.timestampFor(second))
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLogAt(t, Version2)
			require.NoError(t, l.registerAt("a:1", original))
			l.version = Version5
			require.NoError(t, replace(l))
			require.ErrorIs(t, l.timestampFor(original), refusal.Fenced)
			require.NoError(t, l.timestampFor(second))
			require.ErrorIs(t, l.registerAt("a:1", original), refusal.Fenced)
			require.ErrorIs(t, l.timestampFor(original), refusal.Fenced)
			require.False(t, l.listed(1).GetUnowned())
		})
	}
}

func TestOnlyAStoreThatWasNotReplacedIsConfirmed(t *testing.T) {
	const original, second = 10, 20
	for name, row := range map[string]struct {
		address string
		session uint64
		want    error
	}{
		"by itself":                 {"a:1", original, nil},
		"by a tool with no session": {"a:1", 0, nil},
		"by another":                {"a:1", second, refusal.Fenced},
		"elsewhere with no session": {"b:1", 0, refusal.Fenced},
	} {
		l := newLogAt(t, Version1)
		require.NoError(t, l.registerAt("a:1", original))
		l.version = Version5
		require.NoError(t, l.registerAt(row.address, row.session))
		confirmation := &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 1, Address: "a:1"}, Session: original, Confirm: true}
		require.ErrorIs(t, l.message(RegisterStore, confirmation), row.want, "registered again "+name)
	}
}

func TestAddressesThatCannotBeDialledAreRefused(t *testing.T) {
	for _, l := range []*log{newLogAt(t, Version5), newLog(t)} {
		for _, address := range []string{"a", "a:", "a:0", "a:65536", "a:x", " a:1", "tcp//a:1"} {
			require.ErrorIs(t, l.registerAt(address, 0), refusal.Invalid, address)
		}
	}
}

func TestAFenceOutlastsAnyNumberOfOthers(t *testing.T) {
	const original, second = 10, 20
	l := newLogAt(t, Version5)
	require.NoError(t, errors.Join(l.registerAt("a:1", original), l.timestampFor(original), l.registerAt("a:1", second)))
	for restart := range uint64(legacy.MaxStores + 2) {
		sick := &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 2, Address: "s:1"}, Session: 100 + restart}
		require.NoError(t, l.message(RegisterStore, sick))
	}
	require.ErrorIs(t, l.timestampFor(original), refusal.Fenced)
	require.NoError(t, l.timestampFor(second))
}

func TestAStoreHasAnOwnerOnlyOnceItCanBeFenced(t *testing.T) {
	const original, second = 10, 20
	l := newLogAt(t, Version5)
	unowned := func() bool {
		stores, _ := l.Stores(0, 0, 1)
		return stores[0].GetUnowned()
	}
	require.True(t, unowned(), "it has no session")
	require.NoError(t, errors.Join(l.registerAt("a:1", original), l.timestampFor(0)))
	require.True(t, unowned(), "it takes timestamps without its session")
	require.NoError(t, l.timestampFor(original))
	require.False(t, unowned())
	told, _ := l.Stores(0, l.position-1, 1)
	require.Len(t, told, 1, "watches hear of the owner")

	require.ErrorIs(t, l.registerAt("a:1", 0), refusal.Invalid)
	require.NoError(t, errors.Join(l.relabel(0), l.relabel(second)))
	require.NoError(t, l.message(SetStoreLabels, &quarryv1.SetStoreLabelsRequest{Store: 1}))
	require.NoError(t, l.timestampFor(original))
	require.False(t, unowned())

	l.serve(3 * time.Second)
	require.NoError(t, l.registerAt("b:1", 0))
	require.True(t, unowned())
	require.ErrorIs(t, l.timestampFor(original), refusal.Fenced)
}
