package merge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

// mute is a Network whose streams and probes give nothing, but for the answer to a request for a pass.
type mute struct {
	rivals int
	pass   Probe
}

func (m *mute) Open(string, *quarryv1.SubscribeRequest) Stream { return m }
func (*mute) Refresh(bool)                                     {}
func (*mute) Read() (feedwire.Message, bool)                   { return feedwire.Message{}, false }
func (*mute) State() (bool, error)                             { return true, nil }
func (*mute) Answer() (region.Timestamp, time.Time, error)     { return 0, time.Time{}, nil }
func (*mute) Close()                                           {}

func (m *mute) Probe(_ string, request *quarryv1.SubscribeRequest) Probe {
	if request.GetAsksPass() {
		return m.pass
	}
	m.rivals++
	return m
}

type answer struct {
	*mute
	resolved region.Timestamp
	err      error
}

func (a answer) Answer() (region.Timestamp, time.Time, error) { return a.resolved, time.Time{}, a.err }

func TestNoRivalIsDialledWhileTheServerRefusesAPass(t *testing.T) {
	for pass, races := range map[answer]bool{{resolved: 1}: true, {err: ErrNoPass}: false, {}: true} {
		d, network, now := new(Directory), &mute{pass: pass}, time.Now()
		d.Update(listing(1, true, "", "b", "c", "d", ""))
		f := New(Config{Directory: d, Network: network}, now)
		for range 200 {
			now = now.Add(reviewEvery)
			f.review(now)
		}
		require.Equal(t, races, network.rivals > 0)
	}
}

// congested is a Network whose streams each give a new change at every step, and a resolved timestamp that is lag old.
// The first server that is used answers probes late, and is serverLag behind. The others are rivalLag behind.
type congested struct {
	now                      time.Time
	lag, serverLag, rivalLag time.Duration
	// changeLag is how old the changes are, and refusal what the first server answers probes with.
	changeLag time.Duration
	refusal   error
	noPass    error
	opened    []string
	// rivalsKeep, unless it is 0, is how far the retention point that the others have heard of trails the present.
	rivalsKeep time.Duration
	// step, if set, changes the rest as time passes.
	step func(elapsed time.Duration)
}

func (c *congested) ago(d time.Duration) region.Timestamp { return region.TimestampAt(c.now.Add(-d)) }

func (*congested) Refresh(bool) {}

func (c *congested) Open(server string, _ *quarryv1.SubscribeRequest) Stream {
	c.opened = append(c.opened, server)
	return &trickle{network: c}
}

func (c *congested) Probe(server string, request *quarryv1.SubscribeRequest) Probe {
	switch after := region.Timestamp(request.GetAfter()); {
	case request.GetAsksPass():
		return answer{resolved: 1, err: c.noPass}
	case server == c.opened[0]:
		return &lateProbe{network: c, after: after, lag: c.serverLag, due: c.now.Add(700 * time.Millisecond), err: c.refusal}
	case c.rivalsKeep != 0 && after < c.ago(c.rivalsKeep):
		return answer{err: refusal.Expired.Because("too old")}
	default:
		return &lateProbe{network: c, after: after, lag: c.rivalLag}
	}
}

type trickle struct {
	mute
	network *congested
	readAt  time.Time
}

func (s *trickle) Read() (feedwire.Message, bool) {
	c := s.network
	if s.readAt.Equal(c.now) {
		return feedwire.Message{}, false
	}
	s.readAt = c.now
	return feedwire.Message{Changes: feedwire.AppendChange(nil, &region.Change{Timestamp: c.ago(c.changeLag)}), Resolved: c.ago(c.lag)}, true
}

type lateProbe struct {
	mute
	network         *congested
	after, resolved region.Timestamp
	lag             time.Duration
	due, at         time.Time
	err             error
}

func (p *lateProbe) Answer() (region.Timestamp, time.Time, error) {
	if c := p.network; p.resolved == 0 && p.err == nil && c.now.After(p.due) && c.ago(p.lag) > p.after {
		p.resolved, p.at = c.ago(p.lag), c.now
	}
	return p.resolved, p.at, p.err
}

func (c *congested) follow(t *testing.T, config Config) *Feed {
	c.now, config.Directory, config.Network = time.Now(), new(Directory), c
	config.After, config.Seed = c.ago(time.Minute), uint64(homingEvery-1)
	config.Directory.Update(listing(1, true, "", "b", "c", "d", ""))
	f := New(config, c.now)
	for began := c.now; c.now.Sub(began) < 20*time.Second; {
		if c.now = c.now.Add(50 * time.Millisecond); c.step != nil {
			c.step(c.now.Sub(began))
		}
		for some := true; some; {
			var err error
			_, some, err = f.Read(c.now)
			require.NoError(t, err)
		}
	}
	return f
}

func TestAFeedWithABacklogMovesOnlyIfThatGains(t *testing.T) {
	const long = 30 * time.Second
	for name, c := range map[string]struct {
		congested
		moves bool
	}{
		"it would repeat little":              {congested{lag: long, changeLag: long}, true},
		"its server holds it back":            {congested{lag: long, serverLag: long}, true},
		"its server has resolved what it got": {congested{lag: long}, false},
		"the rival is far behind too":         {congested{lag: long, serverLag: long, rivalLag: long - time.Second}, false},
		"the rival is late, but much less so": {congested{lag: long, serverLag: long, rivalLag: long * 2 / 5}, true},
		"its server's link is full":           {congested{lag: long, refusal: refusal.Overloaded.Because("full")}, true},
		"it would expire":                     {congested{lag: long, refusal: refusal.Expired.Because("too old")}, false},
		"it would expire at the rival":        {congested{lag: long, serverLag: long, rivalsKeep: long - time.Second}, false},
		"its server has the only log":         {congested{lag: long, changeLag: long, refusal: ErrElsewhere}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c.follow(t, Config{Keys: region.Range{End: []byte("a")}})
			require.Equal(t, c.moves, len(c.opened) > 1)
		})
	}
}

// In a takeover all servers are late, and they catch up a few seconds apart.
func TestAFeedWithABacklogWaitsForAServerThatIsOnlyALittleLater(t *testing.T) {
	const held = 7 * time.Second
	for later, moves := range map[time.Duration]bool{3 * time.Second: false, time.Minute: true} {
		c := new(congested)
		c.step = func(elapsed time.Duration) {
			if c.lag, c.serverLag, c.rivalLag = elapsed, elapsed, elapsed; elapsed > held {
				c.rivalLag = 0
			}
			if elapsed > held+later || len(c.opened) > 1 {
				c.lag, c.serverLag = 0, 0
			}
		}
		c.follow(t, Config{})
		require.Equal(t, moves, len(c.opened) > 1)
	}
}

func TestAHeavyFeedGoesToTheShardsThoughAllAreLate(t *testing.T) {
	c := &congested{lag: 10 * time.Second, serverLag: 5 * time.Second, rivalLag: 5 * time.Second, noPass: ErrNoPass}
	require.False(t, c.follow(t, Config{HeavyBytes: 100}).pieces[0].gathers)
}

// frozen is a Network of three servers, two of which share a shard and are silent. The third cannot gather that, but would capture it.
type frozen struct {
	mute
	now   time.Time
	waits map[string]int
}

func (n *frozen) Open(server string, request *quarryv1.SubscribeRequest) Stream {
	switch {
	case server != "C":
		n.waits[server]++
		return &failing{network: n, at: n.now.Add(dryAfter), err: refusal.Unavailable.Because("it is silent")}
	case request.GetMerges():
		return &failing{network: n, accepted: true, err: ErrElsewhere}
	default:
		return &n.mute
	}
}

type failing struct {
	mute
	network  *frozen
	accepted bool
	at       time.Time
	err      error
}

func (s *failing) State() (bool, error) {
	if s.network.now.Before(s.at) {
		return s.accepted, nil
	}
	return s.accepted, s.err
}

func TestAFeedWaitsForEachSilentServerOnlyOnce(t *testing.T) {
	list := listing(1, true, "", "b", "c", "", "")
	list.Servers, list.Shards.Shards = list.Servers[:3], list.Shards.Shards[:3]
	for seed := range uint64(100) {
		d, n := new(Directory), &frozen{mute: mute{pass: answer{err: ErrNoPass}}, now: time.Now(), waits: map[string]int{}}
		d.Update(list)
		f := New(Config{Directory: d, Network: n, Seed: seed}, n.now)
		for steps, accepted := 0, false; !accepted; steps++ {
			require.Less(t, steps, 1000)
			n.now = n.now.Add(10 * time.Millisecond)
			var err error
			accepted, err = f.Accepted(n.now)
			require.NoError(t, err)
		}
		require.Equal(t, map[string]int{"A": 1, "B": 1}, n.waits, "seed %d", seed)
	}
}
