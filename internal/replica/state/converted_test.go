package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnUpgradeKeepsNoDoubtOfARestoreThatIsOver(t *testing.T) {
	for name, c := range map[string]struct {
		to                           Version
		replaced, answered, doubtful bool
	}{
		"all is accounted for":         {Newest, true, true, false},
		"lost keys have no owner":      {Newest, false, true, true},
		"a store has not answered":     {Newest, true, false, true},
		"version 6 doubted regardless": {Version6, true, true, true},
	} {
		l, left, _ := newHalvedLog(t)
		l.open(7)
		l.announce(left)
		l.giveUp()
		if l.answer(1); c.answered {
			l.answer(3)
		}
		if c.replaced {
			l.announce(report(3, "m", "", ledBy(3), newer))
		}
		l.version = c.to
		l.serve(time.Second)
		require.Equal(t, c.doubtful, l.listed(1).GetUnaccounted(), name)
	}
}
