package cli

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"quarry.example/quarry/region"
)

// moment is a timestamp, typed as one, as a time, or as how long ago.
type moment region.Timestamp

func (m *moment) UnmarshalText(typed []byte) error {
	word := strings.TrimSpace(string(typed))
	if n, err := strconv.ParseUint(word, 10, 64); err == nil {
		if at := region.Timestamp(n).Time(); n != 0 && (at.Year() < 2000 || at.After(time.Now().AddDate(10, 0, 0))) {
			return fmt.Errorf("%d as a timestamp is in the year %d: a duration needs a unit, such as 5m, and Unix time is not accepted", n, at.UTC().Year())
		}
		// As an option, timestamp 0 would mean now.
		*m = moment(max(n, 1))
	} else if at, err := time.Parse(time.RFC3339, word); err == nil {
		*m = moment(max(region.TimestampAt(at), 1))
	} else if before, err := time.ParseDuration(word); err == nil {
		*m = moment(max(region.TimestampAt(time.Now().Add(-before.Abs())), 1))
	} else {
		return fmt.Errorf("%q is not a timestamp, a time such as 2027-01-02T15:04:05Z, or a duration such as 5m", typed)
	}
	return nil
}

// ending is a moment up to which nothing may be missed. So a duration counts back from the cluster's timestamps,
// which can be ahead of this machine's clock.
type ending struct {
	at  moment
	ago *time.Duration
}

func (e *ending) UnmarshalText(typed []byte) error {
	// A bare 0 is a timestamp.
	if word := strings.TrimSpace(string(typed)); word != "0" {
		if ago, err := time.ParseDuration(word); err == nil {
			e.ago = new(ago.Abs())
		}
	}
	return e.at.UnmarshalText(typed)
}

func (e *ending) seenFrom(now region.Timestamp) region.Timestamp {
	if e.ago == nil {
		return region.Timestamp(e.at)
	}
	return now - min(region.TimestampAt(time.UnixMilli(e.ago.Milliseconds())), now-1)
}
