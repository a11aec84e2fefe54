package state

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

func TestLongRecordsShareALimitThatSparesTheUsualAndTheOld(t *testing.T) {
	const long = rules.MaxLabels * 2 * rules.MaxTextBytes
	for name, add := range map[string]func(l *log, id, size int) error{
		"subscriptions": func(l *log, id, size int) error {
			keys := &quarryv1.KeyRange{Start: bytes.Repeat([]byte("a"), size/2), End: bytes.Repeat([]byte("b"), size/2)}
			return l.message(SaveSubscription, &quarryv1.SaveSubscriptionRequest{Subscription: &quarryv1.Subscription{Name: fmt.Sprint(id), Range: keys}})
		},
		"stores": func(l *log, id, size int) error {
			labels := map[string]string{}
			for i := range size / 2 / rules.MaxTextBytes {
				labels[fmt.Sprintf("%0*d", rules.MaxTextBytes, i)] = strings.Repeat("v", rules.MaxTextBytes)
			}
			return l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: uint64(100 + id), Address: "s:1", Labels: labels}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const fit = rules.BulkBytes / long
			l := newLogAt(t, Version4)
			for id := range fit - 1 {
				require.NoError(t, add(l, id, long))
			}
			l.version = Version5
			require.NoError(t, add(l, fit-1, long))
			require.ErrorIs(t, add(l, fit, long), refusal.Invalid)
			l.reload()
			require.ErrorContains(t, add(l, fit, rules.UsualBytes+2*rules.MaxTextBytes), "limit of 32 MiB")
			require.NoError(t, add(l, fit, rules.UsualBytes))

			old := newLogAt(t, Version4)
			for id := range fit + 1 {
				require.NoError(t, add(old, id, long))
			}
			old.version = Version5
			require.NoError(t, add(old, fit, long))
		})
	}
}
