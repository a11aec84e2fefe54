package delivery

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/previous"
	"quarry.example/quarry/internal/fairshare"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/history"
	"quarry.example/quarry/server/internal/feed/session"
	"quarry.example/quarry/server/internal/feed/source"
)

// hungStores answer no question.
type hungStores struct{ *bench }

func (hungStores) Previous(ctx context.Context, _ previous.Question, _ bool, _ func(*region.Change) error) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestAQuestionThatStandsStillGivesWayButNotToAHolderWithMore(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.sessions.Past = history.New(hungStores{b}, share)
		modest, flooding := fairshare.NewClaimant(4, true), fairshare.NewClaimant(8, true)
		standing := func(q reader) error {
			_, _, err := q.Read(make([]byte, 0, narrowBytes), time.Now())
			return err
		}
		var all []reader
		defer func() {
			for _, q := range all {
				q.Dismiss()
			}
		}()
		ask := func(claimant fairshare.Claimant) error {
			question := feedwire.AppendChange(nil, &region.Change{Key: make([]byte, region.MaxKeyBytes), Timestamp: logBase + 1, Deleted: true})
			request := &quarryv1.SubscribeRequest{After: logBase, Contents: true, Direct: true, PreviousOf: question, Claimant: uint64(claimant)}
			q, err := b.questions.admit(request, func() {}, func() (reader, error) { return b.newReader(request, new(session.Sender), func() {}) })
			if err != nil {
				return err
			}
			all = append(all, q)
			return standing(q)
		}
		require.NoError(t, ask(modest))
		time.Sleep(time.Second)
		for refused := false; !refused; {
			refused = ask(flooding) != nil
		}
		require.ErrorIs(t, ask(flooding), session.ErrFull, "none of its own stands still yet")
		require.True(t, b.sessions.Memory.Of(0).TryAcquire(3*share), "they take nothing from subscribers")

		time.Sleep(history.StallTime)
		require.NoError(t, ask(flooding))
		require.NoError(t, standing(all[0]))
		require.ErrorIs(t, standing(all[1]), errQuestionEnded)
		require.NoError(t, standing(all[2]))
	})
}

func TestRetentionWaitsAtOnceForAQuestionAboutStuckKeys(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.sessions.Past = history.New(hungStores{b}, share)
		const after = logBase / 2
		question := feedwire.AppendChange(nil, &region.Change{Key: []byte{0}, Timestamp: after + 1, Deleted: true})
		for cutoff, want := range map[region.Timestamp]region.Timestamp{logBase: logBase, 2 * logBase: after} {
			b.source.SetView(&source.View{Now: 2 * logBase, Cutoff: cutoff})
			q, err := b.admit(b.ctx, &quarryv1.SubscribeRequest{After: after, Contents: true, Direct: true, PreviousOf: question}, new(session.Sender), func() {})
			require.NoError(t, err)
			_, _, err = q.Read(make([]byte, 0, narrowBytes), time.Now())
			q.Dismiss()
			require.NoError(t, err)
			require.Equal(t, want, b.source.Deliverable(logBase))
		}
	})
}
