package state

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/once"
)

// newWrite names a write that a certificate's holder begins now.
func (l *log) newWrite(holder string, number int) once.Write {
	return once.NameWrite(holder, "method", wire.WriteID{After: l.position, Client: "client", Write: fmt.Sprint(number)})
}

// tryAllocating has the write take an ID, which shows each time that it runs.
func (l *log) tryAllocating(w once.Write) (id uint64, err error) {
	result := l.command(Once, w.Try(AllocateIDs, wire.AppendUints(nil, 1)))
	return new(wire.Decode(result.Body)).Uint(), result.Err
}

func (l *log) mustAllocate(w once.Write) uint64 {
	id, err := l.tryAllocating(w)
	require.NoError(l, err)
	return id
}

func (l *log) requireForgotten(w once.Write) {
	before := l.Issued().ID
	_, err := l.tryAllocating(w)
	require.ErrorIs(l, err, refusal.Forgotten)
	require.Equal(l, before, l.Issued().ID)
}

func TestEachTryGetsTheFirstOutcome(t *testing.T) {
	l := newLog(t)
	saved, refused := l.newWrite("ann", 1), l.newWrite("ann", 2)
	drop, err := proto.Marshal(&quarryv1.DropSubscriptionRequest{Name: "s"})
	require.NoError(t, err)
	id := l.mustAllocate(saved)
	notFound := l.command(Once, refused.Try(DropSubscription, drop)).Err
	require.ErrorIs(t, notFound, refusal.NotFound)
	require.NoError(t, l.save(saving{}))

	before := l.snapshot()
	l.reload()
	require.Equal(t, before, l.snapshot())
	require.Equal(t, id, l.mustAllocate(saved))
	require.Equal(t, id, l.Issued().ID)
	require.Equal(t, notFound, l.command(Once, refused.Try(DropSubscription, drop)).Err)
	require.NotNil(t, l.subscription("s"))
}

func TestTwoTriesInOneEntryRunOnce(t *testing.T) {
	l := newLog(t)
	l.announce(report(1, "a", "b"))
	reset, err := proto.Marshal(&quarryv1.ResetRangeRequest{Range: &quarryv1.KeyRange{}})
	require.NoError(t, err)
	try := l.newWrite("ann", 1).Try(ResetRange, reset)
	entry := AppendCommand(AppendCommand(nil, Once, try), Once, try)
	Stamp(entry, l.version, l.now)
	results, err := l.Apply(l.position+1, entry, true)
	require.NoError(t, err)
	require.NoError(t, results[0].Err)
	require.Equal(t, results[0], results[1])
}

func TestARefusalThatMayBeRetriedIsNoOutcome(t *testing.T) {
	l := newLog(t)
	w := l.newWrite("ann", 1)
	require.ErrorIs(t, l.command(Once, w.Try(Settle, nil)).Err, once.ErrNoOutcome)
	require.ErrorIs(t, l.command(Once, w.Try(Settle, once.Outcome(nil, refusal.Overloaded.Because("full")))).Err, refusal.Overloaded)
	id := l.mustAllocate(w)
	require.NoError(t, l.command(Once, w.Try(Settle, once.Outcome(nil, refusal.Invalid.Because("too late")))).Err)
	require.Equal(t, id, l.mustAllocate(w))
}

func TestNoCallerGetsAnothersAnswer(t *testing.T) {
	l := newLog(t)
	anns, bobs := l.newWrite("ann", 1), l.newWrite("bob", 1)
	require.NotEqual(t, l.mustAllocate(anns), l.mustAllocate(bobs))
}

func TestAForgottenWriteDoesNotRunAgain(t *testing.T) {
	l := newLog(t)
	w := l.newWrite("ann", 1)
	id := l.mustAllocate(w)
	l.serve(once.PastWriteLife * time.Millisecond)
	require.Equal(t, id, l.mustAllocate(w))
	l.serve(TickPeriod)
	require.Zero(t, lengthOf(l.writes, "callers"))
	l.reload()
	l.requireForgotten(w)
	l.mustAllocate(l.newWrite("ann", 2))
	l.requireForgotten(w)
	ahead := once.NameWrite("ann", "method", wire.WriteID{After: l.position + 100})
	l.requireForgotten(ahead)
	_, err := l.tryAllocating(ahead)
	require.Equal(t, wire.ErrPositionAhead, err)
}

func TestAFloodOfWritesPushesOutOnlyItsOwn(t *testing.T) {
	for name, flooder := range map[string]func(i int) (holder, client string){
		"with TLS, whatever it calls itself": func(i int) (string, string) { return "bob", fmt.Sprint(i) },
		"without":                            func(int) (string, string) { return "", "bob" },
	} {
		t.Run(name, func(t *testing.T) {
			l := newLog(t)
			bobs := func(i int) once.Write {
				holder, client := flooder(i)
				return once.NameWrite(holder, "method", wire.WriteID{After: l.position, Client: client, Write: fmt.Sprint(i)})
			}
			done, begun, first := l.newWrite("", 1), l.newWrite("", 2), bobs(0)
			id := l.mustAllocate(done)
			l.mustAllocate(first)
			long := once.Outcome([]byte(strings.Repeat("x", 4*once.MaxAnswerBytes/once.MaxPastWrites)), nil)
			for i := range once.MaxPastWrites {
				require.NoError(t, l.command(Once, bobs(i+1).Try(Settle, long)).Err)
				if i == once.MaxPastWrites/2 {
					l.requireForgotten(first) // Only its answer is gone.
				}
			}
			require.LessOrEqual(t, lengthOf(l.writes, "byKey"), once.MaxPastWrites)
			require.Less(t, len(l.snapshot()), once.MaxAnswerBytes+32*once.MaxPastWrites)
			l.reload()
			l.requireForgotten(first)
			require.Equal(t, id, l.mustAllocate(done))
			l.mustAllocate(begun)
		})
	}
}

func TestCallersWithoutNumberStayWithinTheLimit(t *testing.T) {
	l := newLog(t)
	first := l.newWrite("ann", 1)
	l.mustAllocate(first)
	for i := range once.MaxPastWrites {
		l.mustAllocate(l.newWrite(fmt.Sprint(i), 1))
	}
	require.LessOrEqual(t, lengthOf(l.writes, "callers"), once.MaxPastWrites)
	l.requireForgotten(first)
}
