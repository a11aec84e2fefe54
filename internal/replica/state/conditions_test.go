package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/server/internal/replica/state/counters"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

type saveRequest = quarryv1.SaveSubscriptionRequest

// saveAs sends a request about the subscription "s", to a state that has been through a snapshot.
func (l *log) saveAs(given *quarryv1.Subscription, request *saveRequest) error {
	l.reload()
	given.Name, request.Subscription = "s", given
	return l.message(SaveSubscription, request)
}

func (l *log) joinFor(id, destination uint64, format string) error {
	return l.saveAs(&quarryv1.Subscription{Destination: destination, Format: format}, &saveRequest{Worker: &quarryv1.SubscriptionWorker{Id: id, Name: "w"}})
}

func TestAnArrivalThatComesLateReplacesNobody(t *testing.T) {
	l := newLog(t)
	require.NoError(t, l.createInParts("", "a", "a", ""))
	read := l.subscription("s")
	resume := func(token uint64) error {
		return l.saveAs(&quarryv1.Subscription{Id: read.GetId()}, &saveRequest{ResumeToken: token, IfTakeovers: new(read.GetTakeovers())})
	}
	join := func(id uint64) error {
		w := &quarryv1.SubscriptionWorker{Id: id, Name: "w"}
		return l.saveAs(&quarryv1.Subscription{Id: read.GetId()}, &saveRequest{Worker: w, IfTakeovers: new(read.GetTakeovers())})
	}
	require.NoError(t, resume(7))
	require.NoError(t, resume(7), "a repeat")
	require.ErrorIs(t, resume(9), refusal.Fenced)
	require.ErrorIs(t, join(1), refusal.Fenced)
	require.NoError(t, l.save(saving{token: 7}))

	read = l.subscription("s")
	require.NoError(t, join(1))
	require.NoError(t, join(2), "workers replace none of their own")
	require.ErrorIs(t, resume(9), refusal.Fenced)

	l.drop()
	require.NoError(t, l.createInParts("", "a", "a", ""))
	read.Takeovers = 0
	require.ErrorIs(t, resume(9), refusal.Fenced)
	require.ErrorIs(t, join(1), refusal.Fenced)
}

func TestADestinationAndFormatAreBoundBeforeAnythingIsConsumed(t *testing.T) {
	l, unnamed := newLog(t), &sharer{id: 9}
	require.NoError(t, l.createInParts("", "a", "a", ""))
	base := l.allocate(AllocateTimestamps, 100)
	unnamed.renew(l)
	require.NoError(t, l.joinFor(1, 11, "quarry"))
	require.ErrorIs(t, l.joinFor(2, 13, "quarry"), refusal.Invalid)
	require.ErrorIs(t, l.joinFor(2, 11, "debezium"), refusal.Invalid)
	require.ErrorIs(t, l.saveAs(&quarryv1.Subscription{Destination: 13}, &saveRequest{ResumeToken: 7}), refusal.Invalid)
	require.ErrorIs(t, l.saveFor(0, unnamed.tokens[0], base), refusal.Invalid)
	endOfContents := &quarryv1.Subscription{FencingToken: unnamed.tokens[0], Checkpoint: l.subscription("s").GetCheckpoint()}
	require.ErrorIs(t, l.saveAs(endOfContents, &saveRequest{ContentsConsumed: true}), refusal.Invalid)
	require.NoError(t, l.joinFor(2, 11, ""), "a sink that knows no formats")
	require.Equal(t, "quarry", l.subscription("s").GetFormat())

	// They all go, having consumed nothing. The next one does, and so binds it for good.
	l.serve(4 * time.Second)
	require.Zero(t, l.subscription("s").GetDestination())
	require.NoError(t, l.saveAs(&quarryv1.Subscription{Destination: 13, Format: "debezium"}, &saveRequest{ResumeToken: 7}))
	require.NoError(t, l.saveFor(13, 7, base))
	l.serve(time.Minute)
	require.False(t, l.subscription("s").GetInUse())
	require.ErrorIs(t, l.joinFor(1, 11, "debezium"), refusal.Invalid)
	require.ErrorIs(t, l.joinFor(1, 13, "quarry"), refusal.Invalid)
}

func TestWhoeverConsumesFirstBindsASubscription(t *testing.T) {
	for version, refused := range map[rules.Version]error{rules.Version8: nil, rules.Version9: refusal.Invalid} {
		l, unnamed := newLogAt(t, version), &sharer{id: 9}
		require.NoError(t, l.createInParts("", "a", "a", ""))
		unnamed.renew(l)
		require.NoError(t, l.saveFor(0, unnamed.tokens[0], l.allocate(AllocateTimestamps, 1)))
		require.ErrorIs(t, l.joinFor(1, 11, "quarry"), refused)
	}
}

func TestAFirstDestinationGetsWhatEarlierWorkersHadOfAPart(t *testing.T) {
	l, unnamed := newLogAt(t, rules.Version8), &sharer{id: 9}
	require.NoError(t, l.createInParts("", "a", "a", ""))
	unnamed.renew(l)
	require.NoError(t, l.saveFor(0, unnamed.tokens[0], l.allocate(AllocateTimestamps, 1)))
	l.version = rules.Version9
	require.NoError(t, l.joinFor(1, 11, "quarry"))
	s := l.subscription("s")
	require.Equal(t, s.GetCheckpoint(), s.GetParts()[0].GetCheckpoint())
	require.ErrorIs(t, l.saveFor(11, unnamed.tokens[0], 0), refusal.Fenced, "its holder would go on from further ahead")
}

func TestAChangeOverThatHasExpiredChangesNothing(t *testing.T) {
	l, w := newLog(t), &sharer{id: 1}
	require.NoError(t, l.createInParts("", "a", "a", ""))
	require.NoError(t, l.message(SetRetention, &quarryv1.SetRetentionRequest{WindowMillis: 2000}))
	require.NoError(t, l.message(SetMaxHold, &quarryv1.SetMaxHoldRequest{MaxHoldMillis: 4000}))
	l.serve(time.Minute)
	after := l.allocate(AllocateTimestamps, 100)
	w.renew(l)
	require.NoError(t, l.saveFor(11, w.tokens[0], after+9))
	require.NoError(t, l.save(saving{resume: 7}))
	require.ErrorIs(t, l.saveFor(13, 7, l.subscription("s").GetCheckpoint()), refusal.Expired)
	require.NoError(t, l.saveFor(13, 7, after))
	require.Equal(t, after, l.subscription("s").GetParts()[0].GetCheckpoint())
}

func TestAFeedThatWasLeftBehindExpiresNoSubscription(t *testing.T) {
	for _, shared := range []bool{false, true} {
		l, w, token := newLog(t), &sharer{id: 1}, uint64(7)
		require.NoError(t, l.createInParts("", "a", "a", ""))
		require.NoError(t, l.save(saving{resume: token}))
		if shared {
			w.renew(l)
			token = w.tokens[1]
		}
		base := l.allocate(AllocateTimestamps, 100)
		require.NoError(t, l.save(saving{token: token, checkpoint: base + 1}))
		for _, stoppedAt := range []uint64{base, base + 1} {
			require.NoError(t, l.saveAs(&quarryv1.Subscription{FencingToken: token, HistoryExpired: true}, &saveRequest{Release: true, ExpiredAfter: stoppedAt}))
			require.Equal(t, stoppedAt > base, l.subscription("s").GetHistoryExpired())
		}
	}
}

func TestEachPartOwesItsContentsUntilTheirEndIsConfirmed(t *testing.T) {
	l, w := newLog(t), &sharer{id: 1}
	require.NoError(t, l.createInParts("", "a", "a", ""))
	created := l.subscription("s").GetCheckpoint()
	confirm := func(token, destination, checkpoint uint64) {
		given := &quarryv1.Subscription{FencingToken: token, Destination: destination, Checkpoint: checkpoint}
		require.NoError(t, l.saveAs(given, &saveRequest{ContentsConsumed: true}))
	}
	owed := func() []bool {
		s := l.subscription("s")
		return []bool{s.GetWithContents(), !s.GetParts()[0].GetContentsConsumed(), !s.GetParts()[1].GetContentsConsumed()}
	}
	w.renew(l)
	require.NoError(t, l.saveFor(11, w.tokens[0], created))
	confirm(w.tokens[0], 11, created-1)
	require.Equal(t, []bool{true, true, true}, owed())
	confirm(w.tokens[0], 11, created)
	require.Equal(t, []bool{true, false, true}, owed())

	require.NoError(t, l.save(saving{resume: 7}))
	require.NoError(t, l.saveFor(13, 7, created))
	require.Equal(t, []bool{true, true, true}, owed(), "another destination has had none")
	w = &sharer{id: 2}
	w.renew(l)
	confirm(w.tokens[0], 13, created)
	confirm(w.tokens[1], 13, created)
	require.Equal(t, []bool{false, false, false}, owed())
}

func TestABookmarkGoesWithItsCheckpointAndDestination(t *testing.T) {
	l, w := newLog(t), &sharer{id: 1}
	require.NoError(t, l.createInParts("", "a", "a", ""))
	base := l.allocate(AllocateTimestamps, 100)
	save := func(token, destination, checkpoint uint64, bookmark string) []string {
		given := &quarryv1.Subscription{FencingToken: token, Destination: destination, Checkpoint: checkpoint, Bookmark: []byte(bookmark)}
		require.NoError(t, l.saveAs(given, &saveRequest{}))
		s := l.subscription("s")
		return []string{string(s.GetBookmark()), string(s.GetParts()[0].GetBookmark()), string(s.GetParts()[1].GetBookmark())}
	}
	w.renew(l)
	require.Equal(t, []string{"", "", "b"}, save(w.tokens[1], 11, base+1, "b"))
	require.Equal(t, []string{"", "", "b"}, save(w.tokens[1], 11, base, "late"))
	require.NoError(t, l.save(saving{resume: 7}))
	require.Equal(t, []string{"c", "", "b"}, save(7, 11, base+2, "c"))
	require.Equal(t, []string{"c", "", "b"}, save(7, 11, base+3, ""))
	require.Equal(t, []string{"", "", ""}, save(7, 13, base+3, ""))
	require.ErrorIs(t, l.saveAs(&quarryv1.Subscription{FencingToken: 7, Bookmark: make([]byte, 1<<19+1)}, &saveRequest{}), refusal.Invalid)
}

func TestLongBookmarksShareTheRoomOfLongKeys(t *testing.T) {
	l := newLog(t)
	save := func(name string, token uint64, bytes int) error {
		given := &quarryv1.Subscription{Name: name, FencingToken: token, Checkpoint: l.allocate(AllocateTimestamps, 1), Destination: 1, Bookmark: make([]byte, bytes)}
		return l.message(SaveSubscription, &saveRequest{Subscription: given})
	}
	const long = 1_000_000
	for i := range rules.BulkBytes/long + 1 {
		name := fmt.Sprint(i)
		require.NoError(t, save(name, 0, 0))
		require.NoError(t, l.message(SaveSubscription, &saveRequest{Subscription: &quarryv1.Subscription{Name: name}, ResumeToken: 7}))
		if err := save(name, 7, long); i < rules.BulkBytes/long {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "limit of 32 MiB")
			require.NoError(t, save(name, 7, rules.UsualBytes))
		}
	}
	l.reload()
	require.Len(t, l.subscription("0").GetBookmark(), long)
	require.NoError(t, save("0", 7, long))
}

func TestNoWriteIsGivenTheTimestampThatEndsContents(t *testing.T) {
	l := newLog(t)
	require.NoError(t, l.createInParts("", ""))
	s := l.subscription("s")
	require.Equal(t, s.GetCheckpoint()+1, s.GetContentsEnd())
	require.Greater(t, l.allocate(AllocateTimestamps, 1), s.GetContentsEnd())
}

func TestConsumingUnderTheFirstTokenBindsASubscription(t *testing.T) {
	l := newLog(t)
	require.NoError(t, l.createInParts("", ""))
	require.NoError(t, l.saveFor(0, l.token(), l.allocate(AllocateTimestamps, 1)))
	require.ErrorIs(t, l.joinFor(1, 11, "quarry"), refusal.Invalid)
}

func TestALaterRestoreLeavesTimestampsAsAmbiguousAsTheyWere(t *testing.T) {
	l := newLog(t)
	restore := func() {
		l.Refound(Floors{Timestamp: counters.TimestampAt(l.now)}, Founding{Vouched: true, KeepFeeds: true}, time.UnixMilli(l.now))
		l.serve(time.Minute)
		l.allocate(AllocateTimestamps, 1)
		l.reload()
	}
	restore()
	l.feeds.NoteMayRepeat()
	first := l.FeedDirectory().GetAmbiguousAfter()
	restore()
	require.Less(t, first, uint64(l.feeds.RestoredAt))
	require.Equal(t, first, l.FeedDirectory().GetAmbiguousAfter())
}
