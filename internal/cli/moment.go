package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// moment is a timestamp, typed as one, as a time, or as how long ago.
type moment struct {
	// at is 0 if nothing, or a duration, was typed.
	at region.Timestamp
	// ago counts back from typedAt, however long the cluster then takes to answer.
	ago     *time.Duration
	typedAt time.Time
	// exact says that it was typed as a timestamp.
	exact bool
}

func (m *moment) UnmarshalText(typed []byte) error {
	word := strings.TrimSpace(string(typed))
	if n, err := strconv.ParseUint(word, 10, 64); err == nil {
		// As an option, timestamp 0 would mean now.
		if *m = (moment{at: region.Timestamp(max(n, 1)), exact: true}); n != 0 && m.at.Time().Year() < 2000 {
			return m.slip("past")
		}
	} else if at, err := time.Parse(time.RFC3339, word); err == nil {
		*m = moment{at: max(region.TimestampAt(at), 1)}
	} else if ago, err := time.ParseDuration(word); err == nil {
		*m = moment{ago: new(ago.Abs()), typedAt: time.Now()}
	} else {
		return fmt.Errorf("%q is not a timestamp, a time such as 2027-01-02T15:04:05Z, or a duration such as 5m", typed)
	}
	return nil
}

func (m *moment) given() bool { return *m != moment{} }

func (m *moment) slip(side string) error {
	return fmt.Errorf("the timestamp %d is in the %s, in the year %d: a duration needs a unit, such as 5m, and Unix time is not accepted", m.at, side, m.at.Time().UTC().Year())
}

// timestamper is a client.
type timestamper interface {
	Timestamp(ctx context.Context) (region.Timestamp, error)
}

// check refuses a moment that is far ahead of both this machine's clock and the cluster's timestamps.
func (m *moment) check(ctx context.Context, c timestamper) error {
	at := m.at.Time()
	if time.Until(at) <= tooFarAhead {
		return nil
	}
	now, err := c.Timestamp(ctx)
	if err == nil && at.Sub(now.Time()) > tooFarAhead {
		return m.slip("future")
	}
	return err
}

// start returns the timestamp after which nothing may be missed, or 0 if none was given. So a duration counts back
// from the cluster's clock, and not from its timestamps, which can be ahead of that.
func (m *moment) start(ctx context.Context, c *client.Client) (region.Timestamp, error) {
	after := m.at
	if m.ago != nil {
		offset, err := c.ClockOffset(ctx)
		if err != nil {
			return 0, err
		}
		after = max(region.TimestampAt(m.typedAt.Add(offset).Add(-*m.ago)), 1)
	} else if err := m.check(ctx, c); err != nil || m.exact || !m.given() {
		return after, err
	}
	limits, err := c.RetentionLimits(ctx)
	if err != nil {
		return 0, err
	}
	return after, m.checkDated(after, limits)
}

// checkDated refuses a time at which timestamps may have been behind the date, since writes from then have earlier ones.
// While that lasts they keep pace, so a duration is right.
func (m *moment) checkDated(at region.Timestamp, limits client.RetentionLimits) error {
	lasts := limits.BehindUntil == 0
	if limits.BehindFrom == 0 || at <= limits.BehindFrom || lasts && m.ago != nil || !lasts && at >= limits.BehindUntil {
		return nil
	}
	if limits.BehindFrom == 1 {
		return errors.New("the replicas' clocks have jumped ahead since then, so this time does not say which changes followed it: " +
			"give a timestamp instead, such as the last that you have seen resolved, or begin again with --contents")
	}
	return fmt.Errorf("the replicas' clocks disagreed after a restart, so timestamps may then have been behind the date, and this time does not say which changes followed it: "+
		"give a timestamp instead, such as %d, which is from before that", limits.BehindFrom)
}

// origin returns the cluster that the start is known to be from, after a call of start. A timestamp does not say.
func (m *moment) origin(c *client.Client) uint64 {
	if m.exact {
		return 0
	}
	return c.ClusterID()
}

// originFlag is for a command that starts after a timestamp.
type originFlag struct {
	Cluster uint64 `placeholder:"ID" help:"Refuse any other cluster. Give it with a timestamp as --after, which a restored cluster may hand out again."`
}

// ending is a moment up to which nothing may be missed. So a duration counts back from the cluster's timestamps.
type ending struct{ moment }

// retainer is a client.
type retainer interface {
	RetentionLimits(ctx context.Context) (client.RetentionLimits, error)
}

// seenFrom refuses a past time at which timestamps may have waited for the clock, since writes from then have later ones.
func (e *ending) seenFrom(ctx context.Context, c retainer, now region.Timestamp) (region.Timestamp, error) {
	end := e.at
	if e.ago != nil {
		end = now - min(region.TimestampAt(time.UnixMilli(e.ago.Milliseconds())), now-1)
	} else if !e.exact {
		// Every timestamp of a millisecond is printed with the same time.
		end |= region.TimestampAt(time.UnixMilli(1)) - 1
	}
	if e.exact || end >= now {
		return end, nil
	}
	limits, err := c.RetentionLimits(ctx)
	if err != nil {
		return 0, err
	}
	if until := max(limits.AheadUntil, limits.RestoredAt); end <= until {
		return 0, fmt.Errorf("timestamps are ahead of the clock until %s, as after a restore, so an earlier --until must be a timestamp or 0s", clock(until))
	}
	return end, e.checkDated(end, limits)
}
