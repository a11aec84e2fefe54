package core

// explainTicks is how often a replica looks at why it does not serve, and repeatTicks how long it takes to say the same again.
const explainTicks, repeatTicks = 100, 6000

// explainer logs why a replica waits, once the reason has stood for a while.
type explainer struct {
	seen, logged string
	loggedAt     int
}

func (c *Core) explainWaiting() {
	if c.clock.now%explainTicks != 0 {
		return
	}
	e, reason := &c.explainer, c.reason()
	stands := reason == e.seen
	e.seen = reason
	switch {
	case reason == "":
		e.logged = ""
	case stands && (reason != e.logged || c.clock.since(e.loggedAt) >= repeatTicks):
		e.logged, e.loggedAt = reason, c.clock.now
		c.config.Logger.Warn("this replica does not serve", "because", reason)
	}
}
