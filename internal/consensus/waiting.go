package consensus

import "time"

// explainInterval is how often a replica looks at why it does not serve, and repeatInterval how long it takes to say the same again.
const explainInterval, repeatInterval = time.Second, time.Minute

// explainWaiting logs why the replica waits, once the reason has stood for a while.
func (n *Node) explainWaiting() {
	var seen, logged string
	var loggedAt time.Time
	for ticks := time.Tick(explainInterval); ; {
		select {
		case <-ticks:
		case <-n.alive.Done():
			return
		}
		status := n.Status()
		stands := status.Reason == seen
		switch seen = status.Reason; {
		case seen == "" || n.joining.Load() && status.Phase == WaitingForInit: // Join gives its own reasons.
			logged = ""
		case stands && (seen != logged || time.Since(loggedAt) >= repeatInterval):
			if health := n.CheckHealth(n.alive); !health.Serving {
				logged, loggedAt = seen, time.Now()
				n.config.Logger.Warn("this replica does not serve", "because", health.Reason)
			}
		}
	}
}
