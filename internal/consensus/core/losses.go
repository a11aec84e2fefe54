package core

import (
	"time"

	"quarry.example/quarry/internal/transport/packets"
)

const (
	// lossCost turns a share of lost packets into a wait. TCP mends a busy link at once, so round trips hardly show
	// a loss that stalls a store's quiet connection for 200 ms. At half a percent that is its 99th percentile, and counts as 20 ms.
	lossCost = 4 * time.Second
	// The share is of about the last lossWindows. One counts for worstLoss at most, so a burst is forgotten before it can cost a handover.
	lossWindows, worstLoss = 3, 0.01
)

// linkLoss is the share of packets that are lost between this voter and another.
type linkLoss struct {
	counted packets.Count
	// there is this voter's own figure, and back the other's.
	there, back float64
}

func (l *linkLoss) endWindow(count packets.Count) {
	// A count that has fallen is a new connection's.
	if l.counted.Sent > 0 && count.Sent > l.counted.Sent {
		share := float64(int32(count.Lost-l.counted.Lost)) / float64(count.Sent-l.counted.Sent)
		l.there = max(l.there+(min(share, worstLoss)-l.there)/lossWindows, 0)
	}
	l.counted = count
}

func (l *linkLoss) cost() time.Duration {
	return time.Duration((l.there + l.back) / 2 * float64(lossCost))
}
