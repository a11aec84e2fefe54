package state

import (
	"bufio"
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/counters"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// twoLeaders apply one log, and take turns to propose it.
type twoLeaders struct {
	*rand.Rand
	leader, other *log
	// past is the highest timestamp that has been handed out, or taken for one that was.
	past region.Timestamp
	// session is store 4's, and mark its folder's.
	session uint64
	mark    region.Mark
}

func (p *twoLeaders) command(kind Kind, payload []byte) Result {
	result := p.leader.command(kind, payload)
	p.other.position, p.other.now = p.leader.position, p.leader.now
	entry := AppendCommand(nil, kind, payload)
	Stamp(entry, Newest, p.leader.now)
	var err error
	if p.IntN(20) == 0 {
		err = p.other.Restore(p.other.position, bufio.NewReader(bytes.NewReader(p.leader.snapshot())))
	} else {
		_, err = p.other.Apply(p.other.position, entry, false)
	}
	require.NoError(p.other, err)
	return result
}

func (p *twoLeaders) call(kind Kind, request, response proto.Message) {
	payload, err := proto.Marshal(request)
	require.NoError(p.leader, err)
	result := p.command(kind, payload)
	require.NoError(p.leader, result.Err)
	require.NoError(p.leader, proto.Unmarshal(result.Body, response))
}

func (p *twoLeaders) disturb() {
	switch l := p.leader; p.IntN(8) {
	case 0:
		p.leader, p.other = p.other, l
	case 1:
		l.now += p.Int64N(100) - 40
	case 2:
		var saved quarryv1.SaveSubscriptionResponse
		p.call(SaveSubscription, &quarryv1.SaveSubscriptionRequest{Subscription: &quarryv1.Subscription{Name: fmt.Sprint(l.position), TtlMillis: 1000}}, &saved)
		require.GreaterOrEqual(l, region.Timestamp(saved.GetSubscription().GetCheckpoint()), p.past)
		p.past = region.Timestamp(saved.GetSubscription().GetCheckpoint())
	case 3:
		p.past += 1000
		p.call(RaiseFloors, &quarryv1.RaiseFloorsRequest{Timestamp: uint64(p.past)}, new(quarryv1.RaiseFloorsResponse))
	case 4:
		for range 4 {
			p.command(Tick, nil)
		}
		var registered quarryv1.RegisterStoreResponse
		p.session++
		p.call(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 4, Address: "s:1"}, Session: p.session, Folder: folderAt(p.mark)}, &registered)
		p.mark = region.Mark{Registration: registered.GetRegistration(), Saves: 1}
	case 5:
		p.mark.Saves += min(p.mark.Saves, 1)
	default:
		p.command(Tick, nil)
	}
	p.past = max(p.past, p.leader.feeds.Retention)
}

// ask reports whether a window answered.
func (p *twoLeaders) ask() bool {
	count, l := []uint64{1, 1, 7, region.MaxTimestamps}[p.IntN(4)], []*log{p.leader, p.leader, p.other}[p.IntN(3)]
	numbers := []uint64{count, p.session - p.Uint64N(5)/4, p.mark.Registration + p.Uint64N(9)/8, p.mark.Saves}
	payload := wire.AppendUints(nil, numbers[:1<<p.IntN(3)]...)
	first := l.TakeTimestamps(payload, l.now)
	unlogged := first != 0
	if unlogged {
		before := l.snapshot()
		served, err := l.registry.AdmitTimestamps(rules.Step{Version: Newest, Now: l.now}, payload)
		require.NoError(l, err)
		require.True(l, served && bytes.Equal(before, l.snapshot()), "the log would have taken note of %v", numbers)
	} else if result := p.command(ReserveTimestamps, payload); result.Err == nil {
		first = region.Timestamp(new(wire.Decode(result.Body)).Uint())
	} else {
		return false
	}
	require.Greater(l, first, max(p.past, counters.TimestampAt(l.now)))
	p.past = first + region.Timestamp(count) - 1
	require.LessOrEqual(l, p.past, p.other.Issued().Timestamp, "a backup knows of it")
	return unlogged
}

func TestNoWindowHandsOutWhatIsPast(t *testing.T) {
	unlogged := 0
	for seed := range uint64(10) {
		p := &twoLeaders{Rand: rand.New(rand.NewPCG(seed, 0)), leader: newLog(t), other: newLog(t)}
		p.call(SetRetention, &quarryv1.SetRetentionRequest{WindowMillis: time.Second.Milliseconds()}, new(quarryv1.SetRetentionResponse))
		for range 600 {
			if p.leader.now += p.Int64N(5); p.IntN(4) == 0 {
				p.disturb()
			} else if p.ask() {
				unlogged++
			}
		}
		require.Equal(t, p.leader.snapshot(), p.other.snapshot(), "seed %d", seed)
	}
	require.Greater(t, unlogged, 1000)
}

func TestAClosedClusterOpensNoWindow(t *testing.T) {
	l, one := newClosedLog(t), wire.AppendUints(nil, 1)
	l.now += time.Hour.Milliseconds()
	require.Error(t, l.command(ReserveTimestamps, one).Err)
	require.Zero(t, l.TakeTimestamps(one, l.now))
}

// timestamp takes one as a leader does: from the window, or else through the log.
func (l *log) timestamp() region.Timestamp {
	one := wire.AppendUints(nil, 1)
	if first := l.TakeTimestamps(one, l.now); first != 0 {
		return first
	}
	result := l.command(ReserveTimestamps, one)
	require.NoError(l, result.Err)
	return region.Timestamp(new(wire.Decode(result.Body)).Uint())
}

func TestWhatFeedServersAndPlannersRepeatLeavesTimestampsAtTheClock(t *testing.T) {
	for kind, request := range map[Kind]proto.Message{
		RegisterFeedServer: &quarryv1.RegisterFeedServerRequest{Address: "f:1"},
		RenewFeedLease:     &quarryv1.RenewFeedLeaseRequest{Address: "f:1"},
		RenewPlannerLease:  &quarryv1.RenewPlannerLeaseRequest{Session: 1},
	} {
		l := newLog(t)
		before := l.timestamp()
		require.NoError(t, l.message(kind, request))
		require.Equal(t, before.Time(), l.timestamp().Time(), "%T", request)
	}
}

func TestAClockThatIsSetBackShortensNoRetention(t *testing.T) {
	const kept = 10 * time.Second
	l := newLog(t)
	require.NoError(t, l.message(SetRetention, &quarryv1.SetRetentionRequest{WindowMillis: kept.Milliseconds()}))
	l.timestamp()
	l.now -= time.Hour.Milliseconds()
	l.serve(kept / 2)
	written := l.timestamp()
	l.serve(kept - time.Second)
	require.Less(t, l.feeds.Retention, written)
}
