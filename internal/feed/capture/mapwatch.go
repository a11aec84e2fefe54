package capture

import (
	"context"
	"errors"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/wake"
)

// A deposed store that ticks on is stopped by its heir's report. So ticks count only while every report that was saved
// before some recent moment has been heard. An update cannot show that, since it may have been on its way for any time.
// A new watch does, once it has reached a whole state: no replica serves one before it has caught up.
// If the watch has missed changes, each page of the listing that follows counts. Else a large takeover would stop all feeds.

// watchesPerUnheard is how many watches are begun within Config.Unheard.
const watchesPerUnheard = 5

var errWatchAgain = errors.New("it is time for a new watch")

// heardAt notes that the frontier has every report that was saved before a time, or is being given them by a listing.
func (c *Capture) heardAt(at time.Time) {
	c.hearing.Lock()
	defer c.hearing.Unlock()
	if at.After(*c.heard.Load()) {
		c.heard.Store(&at)
	}
}

func (c *Capture) lacksMap() bool { return time.Since(*c.heard.Load()) > c.config.Unheard }

func (f *roster) watchMap(ctx context.Context) error {
	c, from := f.capture, client.MapWatch{ChangesOnly: true}
	for {
		began := time.Now()
		err := c.config.Cluster.WatchMap(ctx, from, func(update client.MapUpdate) error {
			f.apply(update)
			isWhole := update.Position != from.After || len(update.Removed)+len(update.Regions)+len(update.Stores) == 0
			from.After, from.Recovery = update.Position, update.Recovery
			if !isWhole || update.Position == 0 {
				return nil
			}
			if f.madeUp.Load() == f.missed.Load() {
				c.heardAt(began)
			}
			if time.Since(began) > c.config.Unheard/watchesPerUnheard {
				return errWatchAgain
			}
			return nil
		})
		if !errors.Is(err, errWatchAgain) {
			return err
		}
	}
}

func (f *roster) apply(update client.MapUpdate) {
	if f.learn(update); update.Clear {
		f.capture.MissedReports()
		f.missed.Add(1)
		f.recheck.Raise()
	}
	f.capture.Reported(update.Regions...)
}

// listRegions makes up for the changes that the watch has missed.
func (f *roster) listRegions(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-f.recheck:
		}
		missed := f.missed.Load()
		for left := f.capture.Attached(); len(left) > 0; {
			began := time.Now()
			spans, err := firstRegions(ctx, f.capture.config.Cluster, left[0])
			if len(spans) == 0 || err != nil {
				if !wake.Sleep(ctx, relistPause) {
					return ctx.Err()
				}
				continue
			}
			for i := range spans {
				if !spans[i].IsGap() {
					f.capture.Listed(&spans[i].Region)
				}
			}
			f.capture.heardAt(began)
			if left[0].Start = spans[len(spans)-1].Range.End; len(left[0].Start) == 0 || !left[0].EndsAfter(left[0].Start) {
				left = left[1:]
			}
		}
		f.madeUp.Store(missed)
	}
}
