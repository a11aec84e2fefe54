package truth_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/truth"
)

func TestTimestampsThatRepeatOrGoBackAreFaults(t *testing.T) {
	const ms = time.Millisecond
	grant := func(first, last uint64, sent, answered int) truth.Grant {
		return truth.Grant{First: first, Last: last, Sent: time.Duration(sent) * ms, Answered: time.Duration(answered) * ms}
	}
	for name, c := range map[string]struct {
		truth.Grant
		wrong, unchecked uint64
	}{
		"later and higher":              {Grant: grant(30, 30, 22, 30)},
		"lower, during the other":       {Grant: grant(5, 9, 15, 30)},
		"between two, during both":      {Grant: grant(20, 24, 15, 30)},
		"lower, within the slack":       {Grant: grant(9, 9, 21, 30)},
		"later and lower":               {Grant: grant(22, 22, 22, 30), wrong: 1},
		"lower, long afterwards":        {Grant: grant(22, 22, 900, 901), wrong: 1},
		"the other's first, during it":  {Grant: grant(8, 10, 15, 30), wrong: 1},
		"the other's last, during it":   {Grant: grant(19, 19, 15, 30), wrong: 1},
		"around the other, before it":   {Grant: grant(24, 40, 11, 12), wrong: 1},
		"the same, in a very long call": {Grant: grant(19, 19, 15, 900), unchecked: 1},
	} {
		t.Run(name, func(t *testing.T) {
			var timestamps truth.Timestamps
			timestamps.Add([]truth.Grant{c.Grant, grant(15, 19, 10, 20), grant(10, 14, 10, 20), grant(25, 29, 10, 20)})
			sheet := measure.NewSheet()
			for now := time.Duration(0); now < time.Second; now += 7 * ms {
				timestamps.Check(now, ms+ms/2, 100*ms, sheet)
			}
			require.Equal(t, c.wrong, sheet.Counts[measure.WrongTimestamps], sheet.Examples)
			require.Equal(t, c.unchecked, sheet.Counts[measure.Unchecked])
			require.Equal(t, 16+c.Last-c.First, sheet.Counts[measure.CheckedTimestamps])
		})
	}
}
