package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
)

func TestAResumeKeepsOnlyTheLabelsThatAToolHasChanged(t *testing.T) {
	type labels = map[string]string
	const incumbent, lost = 11, 12
	set := func(l *log, next labels, changed ...string) {
		require.NoError(l, l.message(SetStoreLabels, &quarryv1.SetStoreLabelsRequest{Store: 1, Labels: next, Changed: changed}))
		l.reload()
	}
	for name, row := range map[string]struct {
		happens func(*log)
		want    labels
	}{
		"one is added": {func(l *log) { set(l, labels{"zone": "old", "rack": "1"}, "rack") }, labels{"zone": "new", "disk": "ssd", "rack": "1"}},
		"one is set as it was, and another deleted": {func(l *log) {
			set(l, labels{"zone": "old"}, "zone")
			set(l, labels{"zone": "old"}, "disk")
		}, labels{"zone": "old"}},
		"all are replaced first": {func(l *log) {
			set(l, labels{"row": "2"})
			set(l, labels{"row": "2", "rack": "1"}, "rack")
		}, labels{"row": "2", "rack": "1"}},
		"a second recovery comes between": {func(l *log) {
			set(l, labels{"zone": "old", "rack": "1"}, "rack")
			l.open(8)
			set(l, labels{"zone": "old", "rack": "1", "row": "2"}, "row")
		}, labels{"zone": "new", "disk": "ssd", "rack": "1", "row": "2"}},
		"all are replaced before a second recovery": {func(l *log) {
			set(l, labels{"row": "2"})
			l.open(8)
			set(l, labels{"row": "2", "rack": "1"}, "rack")
		}, labels{"row": "2", "rack": "1"}},
		"all are replaced last": {func(l *log) {
			set(l, labels{"zone": "old", "rack": "1"}, "rack")
			set(l, labels{"row": "2"})
		}, labels{"row": "2"}},
	} {
		t.Run(name, func(t *testing.T) {
			history, l := newLogAt(t, Version5), newLogAt(t, Version5)
			for _, each := range []*log{history, l} {
				each.serve(5 * time.Second)
				each.rankAt("a:1", incumbent)
				set(each, labels{"zone": "old"}, "zone")
			}
			rank := history.rankAt("a:1", lost)
			l.open(7)
			row.happens(l)
			require.NoError(t, l.message(RegisterStore, &quarryv1.RegisterStoreRequest{
				Store: &quarryv1.Store{Id: 1, Address: "a:1", Labels: labels{"zone": "new", "disk": "ssd"}}, Session: lost, Resume: true, Rank: rank, RegisteredBefore: true,
			}))
			require.Equal(t, row.want, l.listed(1).GetLabels())
		})
	}
}
