package subscribers

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
	"quarry.example/quarry/server/internal/ops/probe"
	"quarry.example/quarry/server/internal/sim/measure"
)

// Each stallEvery, a process looks for live subscribers that are over stalledAfter behind. It describes maxStalls such moments.
const stallEvery, stalledAfter, maxStalls = 2 * time.Second, 3 * time.Second, 200

// watchStalls runs until the drain. All processes look at the same moments.
func (g *Group) watchStalls() {
	for at := time.Duration(0); len(g.stalls) < maxStalls && wake.Sleep(g.draining, time.Until(g.config.Epoch.Add(at))); {
		if stall, worst := g.findStall(time.Now()); worst != nil {
			stall.AtS, stall.Servers = at.Seconds(), g.askServers(g.draining, worst.keys)
			g.stalls = append(g.stalls, stall)
		}
		at = time.Since(g.config.Epoch).Truncate(stallEvery) + stallEvery
	}
}

// findStall also returns the subscriber that is furthest behind, or nil if none has stalled.
func (g *Group) findStall(now time.Time) (stall measure.Stall, worst *subscriber) {
	stall.Waiting = map[string]int{}
	for _, s := range g.subscribers {
		reading, lag := s.readingMicros.Load(), ago(now, s.resolved.Load())
		if s.untimed.Load() || reading == 0 || min(lag, now.Sub(time.UnixMicro(reading))) <= stalledAfter {
			continue
		}
		held := cmp.Or(s.holdup.Load(), &merge.Holdup{Why: "not yet accepted"})
		on := fmt.Sprintf("%s (%s)", cmp.Or(held.Server, "no server"), held.Why)
		if stall.Waiting[on]++; lag.Seconds() <= stall.LagS {
			continue
		}
		worst, stall.LagS, stall.Worst = s, lag.Seconds(), fmt.Sprintf("%s on %s", s, on)
		if !held.OpenedAt.IsZero() {
			stall.Worst += fmt.Sprintf(" for %s, opened %v ago", keytext.Range(held.Keys), tenths(now.Sub(held.OpenedAt)))
		}
		if held.Newest != 0 {
			stall.Worst += fmt.Sprintf(", read %v ago, with changes %v old", tenths(now.Sub(held.ReadAt)), ago(now, uint64(held.Newest)))
		}
	}
	return stall, worst
}

// askServers says for each feed server what holds its capture of keys back, and where its slowest reader of them is.
func (g *Group) askServers(ctx context.Context, keys region.Range) (lines []string) {
	listing, cancel := context.WithTimeout(ctx, stallEvery)
	defer cancel()
	if listed, err := g.config.Registry.FeedServers(listing); err == nil {
		g.servers = listed
	}
	for _, feed := range probe.Feeds(ctx, g.servers, g.config.Client.TLS, &quarryv1.LagRequest{Range: wire.RangeToProto(keys), Limit: 1}) {
		if feed.Err != nil {
			lines = append(lines, feed.Address+": "+feed.Trouble())
			continue
		}
		status := feed.Lag.GetStatus()
		words := []string{fmt.Sprintf("%s: %d subscribers, %d reads of history", feed.Address, status.GetSubscribers(), status.GetHistoryReads())}
		for _, h := range feed.Lag.GetHolders() {
			words = append(words, fmt.Sprintf("capture %v behind at %s on store %d (%s)",
				ago(feed.AnsweredAt, h.GetResolved()), keytext.Quote(h.GetRange().GetStart()), h.GetStore(), h.GetCause()))
		}
		for _, r := range feed.Lag.GetSubscribers() {
			words = append(words, fmt.Sprintf("reader %s %v behind in %s (%s)",
				r.GetAddress(), ago(feed.AnsweredAt, r.GetResolved()), keytext.Range(wire.RangeFromProto(r.GetRange())), r.GetState()))
		}
		lines = append(lines, strings.Join(words, "; "))
	}
	return lines
}

func ago(now time.Time, timestamp uint64) time.Duration {
	return tenths(now.Sub(region.Timestamp(timestamp).Time()))
}

func tenths(d time.Duration) time.Duration { return d.Round(100 * time.Millisecond) }
