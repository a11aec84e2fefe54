package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/feeds"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// saving is a save of the subscription "s".
type saving struct {
	caller, admin, owner      string
	checkpoint, token, resume uint64
	ttl                       time.Duration
	release, mustExist        bool
}

func (l *log) save(s saving) error {
	l.reload()
	return l.message(SaveSubscription, &quarryv1.SaveSubscriptionRequest{
		Caller: s.caller, Administrator: s.admin, ResumeToken: s.resume, Release: s.release, MustExist: s.mustExist,
		Subscription: &quarryv1.Subscription{Name: "s", Owner: s.owner, Checkpoint: s.checkpoint, FencingToken: s.token, TtlMillis: s.ttl.Milliseconds()},
	})
}

func (l *log) token() uint64 {
	lists, err := l.feeds.CaptureLists()(nil)
	require.NoError(l, err)
	d, token := wire.Decode(lists), uint64(0)
	rules.ReadRecords(&d, func(*quarryv1.FeedServer) {})
	rules.ReadRecords(&d, func(s *quarryv1.Subscription) {
		if s.GetName() == "s" {
			token = s.GetFencingToken()
		}
	})
	return token
}

func (l *log) drop() {
	require.NoError(l, l.message(DropSubscription, &quarryv1.DropSubscriptionRequest{Name: "s"}))
}

func TestEachResumeFencesEarlierSubscribers(t *testing.T) {
	l := newLog(t)
	base := l.allocate(AllocateTimestamps, 100)
	require.ErrorIs(t, l.save(saving{resume: 1}), refusal.NotFound)
	require.NoError(t, l.save(saving{checkpoint: base}))
	require.NoError(t, l.save(saving{resume: 1}))
	require.NoError(t, l.save(saving{token: 1, checkpoint: base + 1}))
	require.ErrorIs(t, l.save(saving{resume: 2, checkpoint: base + 9}), refusal.Invalid)
	require.NoError(t, l.save(saving{resume: 2}))
	require.ErrorIs(t, l.save(saving{token: 1, checkpoint: base + 9}), refusal.Fenced)
	require.ErrorIs(t, l.save(saving{token: 1, release: true}), refusal.Fenced)
	require.ErrorIs(t, l.save(saving{checkpoint: base + 9}), refusal.Denied)
	require.Equal(t, base+1, l.subscription("s").GetCheckpoint())

	require.NoError(t, l.save(saving{token: 2, checkpoint: base + 2, release: true}))
	require.NoError(t, l.save(saving{token: 2, checkpoint: base + 4}), "a confirmation may outlast its subscriber")
}

func TestNoSaveWithoutATokenMovesACheckpoint(t *testing.T) {
	for name, before := range map[string][]saving{"created": nil, "held": {{resume: 1}}, "released": {{resume: 1}, {token: 1, release: true}}} {
		t.Run(name, func(t *testing.T) {
			l := newLog(t)
			base := l.allocate(AllocateTimestamps, 100)
			for _, s := range append([]saving{{checkpoint: base}}, before...) {
				require.NoError(t, l.save(s))
			}
			require.NoError(t, l.save(saving{checkpoint: base}), "a creation may be retried")
			for _, s := range []saving{{checkpoint: base + 1}, {checkpoint: base + 1, ttl: time.Hour}, {checkpoint: base, mustExist: true}, {mustExist: true}} {
				require.ErrorIs(t, l.save(s), refusal.Denied, "%+v", s)
			}
			require.NoError(t, l.save(saving{mustExist: true, ttl: time.Hour}))
			require.Equal(t, base, l.subscription("s").GetCheckpoint())
			require.Zero(t, l.subscription("s").GetFencingToken(), "whoever lists could pass for the subscriber")
		})
	}
}

func TestALateSaveNeitherRevivesNorMovesASubscription(t *testing.T) {
	for name, end := range endings {
		t.Run(name, func(t *testing.T) {
			l := newLog(t)
			base := l.allocate(AllocateTimestamps, 100)
			require.NoError(t, l.save(saving{checkpoint: base, ttl: time.Second}))
			require.NoError(t, l.save(saving{resume: 1}))
			end(l)
			require.ErrorIs(t, l.save(saving{checkpoint: base + 9, token: 1}), refusal.NotFound)
			require.Nil(t, l.subscription("s"))
			require.NoError(t, l.save(saving{checkpoint: base}))
			require.ErrorIs(t, l.save(saving{checkpoint: base + 9, token: 1}), refusal.Fenced)
		})
	}
}

var endings = map[string]func(*log){"dropped": (*log).drop, "expired": func(l *log) { l.serve(time.Minute) }}

func TestVersion2AdmitsSomeSavesWithoutAToken(t *testing.T) {
	for name, end := range endings {
		t.Run(name, func(t *testing.T) {
			l := newLogAt(t, Version2)
			base := l.allocate(AllocateTimestamps, 100)
			require.NoError(t, l.save(saving{checkpoint: base + 5, ttl: time.Second}))
			token := l.token()
			end(l)
			require.NoError(t, l.save(saving{checkpoint: base}))
			require.ErrorIs(t, l.save(saving{checkpoint: base + 9, token: token}), refusal.Fenced)
			require.NoError(t, l.save(saving{}))
			require.ErrorIs(t, l.save(saving{checkpoint: base + 9}), refusal.Denied)
			require.Equal(t, base, l.subscription("s").GetCheckpoint())

			// This is how a client without tokens starts.
			require.NoError(t, l.save(saving{checkpoint: base}))
			require.NoError(t, l.save(saving{checkpoint: base + 1}))
		})
	}
}

func TestOnlyItsOwnerSavesASubscription(t *testing.T) {
	l := newLog(t)
	base := l.allocate(AllocateTimestamps, 100)
	require.ErrorIs(t, l.save(saving{caller: "ann", owner: "bob"}), refusal.Denied)
	require.NoError(t, l.save(saving{caller: "ann", checkpoint: base}))
	for _, s := range []saving{{}, {ttl: time.Second}, {checkpoint: base + 1}, {resume: 1}, {owner: "bob"}, {token: l.token()}} {
		s.caller = "bob"
		require.ErrorIs(t, l.save(s), refusal.Denied, "%+v", s)
	}
	require.ErrorIs(t, l.save(saving{caller: "ann", ttl: time.Millisecond}), refusal.Invalid)
	require.NoError(t, l.save(saving{caller: "ann", ttl: time.Hour}))
	require.NoError(t, l.save(saving{resume: 1}))
	require.Equal(t, "ann", l.subscription("s").GetOwner())
	require.NoError(t, l.save(saving{owner: "bob"}))
	require.ErrorIs(t, l.save(saving{caller: "ann"}), refusal.Denied)
}

func TestTheFirstToResumeOwnsAnAdministratorsSubscription(t *testing.T) {
	l := newLog(t)
	require.NoError(t, l.save(saving{}))
	require.NoError(t, l.save(saving{caller: "bob"}))
	require.ErrorIs(t, l.save(saving{caller: "bob", ttl: time.Second}), refusal.Denied)
	require.NoError(t, l.save(saving{caller: "ann", resume: 1}))
	require.ErrorIs(t, l.save(saving{caller: "ann", token: 1, ttl: time.Second}), refusal.Denied)
	require.ErrorIs(t, l.save(saving{caller: "bob", resume: 2}), refusal.Denied)
}

func TestAnAdministratorOwnsWhatItConsumes(t *testing.T) {
	for name, resumedAt := range map[string]Version{"resumed": Newest, "resumed before the upgrade": Version4} {
		t.Run(name, func(t *testing.T) {
			l := newLogAt(t, min(resumedAt, Version6))
			base := l.allocate(AllocateTimestamps, 100)
			require.NoError(t, l.save(saving{admin: "root", checkpoint: base})) // From version 7 on, this would make root the owner.
			l.version = resumedAt
			require.NoError(t, l.save(saving{admin: "root", checkpoint: base, token: l.token(), ttl: time.Hour}))
			if resumedAt == Newest {
				require.NoError(t, l.save(saving{caller: "bob", checkpoint: base}))
			}
			require.Empty(t, l.subscription("s").GetOwner(), "nobody has consumed it")

			require.NoError(t, l.save(saving{admin: "billing", resume: 1}))
			if l.version = Newest; resumedAt < Newest {
				require.Empty(t, l.subscription("s").GetOwner())
				require.NoError(t, l.save(saving{admin: "billing", token: 1, checkpoint: base + 1}))
			}
			require.ErrorIs(t, l.save(saving{caller: "bob", resume: 2}), refusal.Denied)
			require.NoError(t, l.save(saving{admin: "billing", token: 1, checkpoint: base + 2}))
			require.NoError(t, l.save(saving{admin: "root", owner: "bob"}))
			require.NoError(t, l.save(saving{caller: "bob", resume: 2}))
		})
	}
}

func TestANewOwnerCannotShortenTheTTL(t *testing.T) {
	for version, want := range map[Version]error{Version4: nil, Newest: refusal.Denied} {
		l := newLogAt(t, version)
		require.NoError(t, l.save(saving{caller: "ann"}))
		require.NoError(t, l.save(saving{owner: "ann"}))
		require.NoError(t, l.save(saving{caller: "ann", ttl: time.Hour}))
		require.NoError(t, l.save(saving{owner: "bob"}))
		require.ErrorIs(t, l.save(saving{caller: "bob", ttl: time.Second}), want)
	}
}

func TestASubscriberHasTimeToLearnOfAShorterTTL(t *testing.T) {
	const ttl, notice = 2 * time.Second, feeds.NoticeMillis * time.Millisecond
	resume, shorten := saving{resume: 1}, saving{ttl: ttl}
	for name, c := range map[string]struct {
		saves []saving
		lasts time.Duration
	}{
		"in use":          {[]saving{resume, shorten}, notice + ttl},
		"shortened twice": {[]saving{resume, {ttl: time.Minute}, shorten, {}}, notice + ttl},
		"with its token":  {[]saving{resume, {token: 1, ttl: ttl}}, notice + ttl},
		"then confirmed":  {[]saving{resume, shorten, {token: 1}}, notice + ttl},
		"resumed since":   {[]saving{resume, shorten, {resume: 2}}, ttl},
		"released":        {[]saving{resume, {token: 1, release: true}, shorten}, ttl},
		"never resumed":   {[]saving{shorten}, ttl},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLog(t)
			for _, s := range append([]saving{{ttl: time.Hour}}, c.saves...) {
				require.NoError(t, l.save(s))
			}
			l.serve(c.lasts)
			require.NotNil(t, l.subscription("s"))
			l.serve(TickPeriod)
			require.Nil(t, l.subscription("s"))
		})
	}
}

func TestASubscriberOutlastsTheUpgrade(t *testing.T) {
	l := newLogAt(t, Version1)
	base := l.allocate(AllocateTimestamps, 100)
	require.NoError(t, l.save(saving{checkpoint: base, ttl: time.Minute}))
	require.NoError(t, l.save(saving{caller: "ann", resume: 7}))
	require.NoError(t, l.save(saving{caller: "ann", token: 7, checkpoint: base + 1}))
	require.Zero(t, l.token())
	require.Empty(t, l.subscription("s").GetOwner())

	l.version = Version2
	l.now += time.Hour.Milliseconds()
	l.serve(59 * time.Second)
	require.NoError(t, l.save(saving{caller: "ann", token: 7, checkpoint: base + 2}))
	require.ErrorIs(t, l.save(saving{caller: "ann", token: 8, checkpoint: base + 3}), refusal.Fenced)
}

func TestARankFromVersion5UnfencesNobody(t *testing.T) {
	const earlier, later = 11, 12
	l := newLogAt(t, Version5)
	require.NoError(t, l.subscribe("s", 0, time.Hour))
	require.NoError(t, l.message(SaveSubscription, &quarryv1.SaveSubscriptionRequest{Subscription: &quarryv1.Subscription{Name: "s"}, ResumeToken: earlier}))
	rank := l.position
	l.version = Version6
	require.NoError(t, l.message(SaveSubscription, &quarryv1.SaveSubscriptionRequest{Subscription: &quarryv1.Subscription{Name: "s"}, ResumeToken: later}))
	err := l.message(SaveSubscription, &quarryv1.SaveSubscriptionRequest{Subscription: &quarryv1.Subscription{Name: "s", FencingToken: earlier}, Rank: rank})
	require.ErrorIs(t, err, refusal.Fenced)
}
