package storekit

import (
	"errors"
	"math"
	"time"

	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
)

// size is a region's at a version. fresh says that it has had no write since.
type size struct {
	version, bytes, keys uint64
	fresh                bool
}

// describe returns a region's next report. The counter starts again with the process, and so does the term.
func (k *Kit) describe(l *led) region.Report {
	k.reports++
	report := region.Report{Region: l.Region, Counter: k.reports, Unmeasured: l.size.version != l.Epoch.Version}
	report.Bytes, report.Keys = l.size.bytes, l.size.keys
	return report
}

// report tells the map of any change, at once. It should not take a leader without a majority for alive.
func (k *Kit) report(l *led) {
	if l.confirmed == 0 {
		return
	}
	var err error
	next, last := k.describe(l), &l.reported
	switch {
	case next.CompareState(&last.Region) != 0:
		err = k.reporter.Announce([]region.Report{next}, l.ID)
	case next.Bytes != last.Bytes || next.Unmeasured != last.Unmeasured || !sameRoles(&next.Region, &last.Region):
		err = k.reporter.Heartbeat(&next, l.ID)
	}
	if err == nil {
		l.reported = next
	}
}

// announceSplit names this store for all the pieces, since it is the likeliest to lead them. If that fails, each is announced by its leader.
func (k *Kit) announceSplit(l *led, pieces []region.Region) {
	if l.confirmed == 0 {
		return
	}
	reports := make([]region.Report, len(pieces))
	for i, piece := range pieces {
		reports[i] = k.describe(l)
		reports[i].ID, reports[i].Range, reports[i].Term = piece.ID, piece.Range.Clone(), piece.Term
	}
	if k.reporter.Announce(reports, l.ID) == nil {
		l.reported = reports[0]
	}
}

// heartbeat reports every region, which also makes up for any report that was refused.
func (k *Kit) heartbeat() {
	k.mu.Lock()
	defer k.mu.Unlock()
	reported := map[uint64]region.Range{}
	for _, l := range k.led {
		if l.confirmed != 0 {
			reported[l.ID] = l.Range
			_ = k.reporter.Heartbeat(new(k.describe(l)), l.ID)
		}
	}
	k.refusals.age(reported)
}

// reportAgain repeats the reports that feeds wait for.
func (k *Kit) reportAgain(unmapped []region.Range) {
	k.mu.Lock()
	defer k.mu.Unlock()
	var last *led
	for _, keys := range unmapped {
		for _, id := range k.ledAt.Pieces(keys) {
			if l := k.led[id]; l != nil && l != last && l.confirmed != 0 {
				last, _ = l, k.reporter.Announce([]region.Report{k.describe(l)}, id)
			}
		}
	}
}

// measure keeps to about a tenth of the time. A read that took long may only have been held up, so it earns over a second of rest
// only if the region's last read was long too.
func (k *Kit) measure() {
	changed := map[*led]region.Region{}
	k.mu.Lock()
	for _, l := range k.led {
		if !l.size.fresh || l.size.version != l.Epoch.Version {
			changed[l], l.size.fresh = l.Region, true
		}
	}
	k.mu.Unlock()
	var earned time.Duration
	for l, r := range changed {
		if k.process.Life.Err() != nil {
			return
		}
		began := time.Now()
		bytes, keys, err := k.sizeOf(r.Range)
		rest := 9 * time.Since(began)
		k.mu.Lock()
		earned, l.rest = earned+min(rest, max(l.rest, time.Second)), rest
		if err != nil {
			l.size.fresh = false
		} else if k.led[r.ID] == l {
			l.size = size{r.Epoch.Version, bytes, keys, l.size.fresh}
			k.report(l)
		}
		k.mu.Unlock()
	}
	wake.Sleep(k.process.Life, earned)
}

func (k *Kit) sizeOf(keys region.Range) (bytes, count uint64, err error) {
	if k.config.Measure != nil {
		bytes, count, _, err = k.config.Measure(keys)
	} else {
		bytes, count, _, err = k.readUpTo(keys, math.MaxUint64)
	}
	return bytes, count, err
}

// measureByReading stands in for Config.Measure.
func (k *Kit) measureByReading(keys region.Range) (bytes, count uint64, middle []byte, err error) {
	if bytes, count, _, err = k.readUpTo(keys, math.MaxUint64); err == nil && count > 1 {
		_, _, middle, err = k.readUpTo(keys, bytes/2+1)
	}
	return bytes, count, middle, err
}

// readUpTo measures some keys. It stops after the first key that has upTo bytes before it, and returns that too.
func (k *Kit) readUpTo(keys region.Range, upTo uint64) (bytes, count uint64, last []byte, err error) {
	errEnough := errors.New("enough")
	err = k.store.Contents(keys, math.MaxUint64, func(c region.Change) error {
		if count, last = count+1, append(last[:0], c.Key...); bytes >= upTo {
			return errEnough
		}
		bytes += uint64(len(c.Key) + len(c.Value))
		return nil
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return bytes, count, last, err
}
