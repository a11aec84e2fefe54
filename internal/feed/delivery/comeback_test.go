package delivery

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/history"
	"quarry.example/quarry/server/internal/feed/session"
	"quarry.example/quarry/server/internal/feed/source"
)

// Each of the keys changes at every beat after logBase.
const comingKeys, comingBeats = 4, 150

func beatAt(n int) region.Timestamp { return logBase + region.Timestamp(n)*(history.Grain/3) }

func byteRange(first, end int) region.Range {
	return region.Range{Start: []byte{byte(first)}, End: []byte{byte(end)}}
}

// comings plays a capture whose keys leave, come back from any point, and lose changes.
type comings struct {
	*bench
	random *rand.Rand
	// reached is the last beat captured of each key, or -1 while it is away.
	reached [comingKeys]int
	now     int
}

func (c *comings) someKeys() (first, end int) {
	first = c.random.IntN(comingKeys)
	return first, first + 1 + c.random.IntN(comingKeys-first)
}

func (c *comings) someBeat() int { return max(c.now-c.random.IntN(30), 0) }

func (c *comings) step() {
	first, end := c.someKeys()
	dice, from := c.random.IntN(40), c.someBeat()
	for key := first; key < end; key++ {
		switch at, keys := &c.reached[key], byteRange(key, key+1); {
		case *at < 0:
			*at = from
			c.source.Start(keys, beatAt(from))
		case dice < 2:
			c.letGo(keys)
			*at = -1
		case dice == 2 && from > *at:
			*at = from
			c.out.Expired(keys, beatAt(from))
		default:
			for last := min(*at+dice/8, c.now); *at < last; *at++ {
				c.out.Changes(feedwire.AppendChange(nil, &c.stored[key*comingBeats+*at]))
			}
		}
	}
	if dice%2 == 0 {
		c.log.Seal()
	}
}

type comingCapture struct {
	*stillCapture
	reached []int
}

func (c comingCapture) Follow(keys region.Range) source.Watch {
	var resolved region.Timestamp
	return source.Watch{Close: func() {}, Resolved: func() region.Timestamp {
		if least := slices.Min(c.reached[keys.Start[0]:keys.End[0]]); least >= 0 {
			resolved = max(resolved, beatAt(least))
		}
		return resolved
	}}
}

// follower checks what one subscriber is sent.
type follower struct {
	reader
	parts    feedwire.Parts
	resolved region.Timestamp
	// next is the first beat that each of its keys has yet to give.
	next map[byte]int
}

func (c *comings) follow(t *testing.T) *follower {
	first, end := c.someKeys()
	after := c.someBeat()
	sub, err := c.sessions.NewSubscriber(&quarryv1.SubscribeRequest{Range: wire.RangeToProto(byteRange(first, end)), After: uint64(beatAt(after))}, new(session.Sender), func() {})
	if err != nil {
		require.ErrorIs(t, err, merge.ErrElsewhere)
		return nil
	}
	f := &follower{reader: sub, resolved: beatAt(after), next: map[byte]int{}}
	for key := first; key < end; key++ {
		f.next[byte(key)] = after + 1
	}
	return f
}

func (f *follower) step(t *testing.T) (goesOn bool) {
	m, _, err := f.Read(make([]byte, 0, 1<<10), time.Now())
	if err != nil {
		require.ErrorIs(t, err, merge.ErrElsewhere)
		return false
	}
	var change region.Change
	for encoded := range feedwire.Each(f.parts.Join(m.Changes, m.Part)) {
		feedwire.ReadChange(encoded, &change)
		due := beatAt(f.next[change.Key[0]])
		require.Greater(t, change.Timestamp, f.resolved)
		require.LessOrEqual(t, change.Timestamp, due, "an earlier change was passed over")
		if change.Timestamp == due {
			f.next[change.Key[0]]++
		}
	}
	f.resolved = max(f.resolved, m.Resolved)
	for _, next := range f.next {
		require.Less(t, f.resolved, beatAt(next), "a change is missing")
	}
	return true
}

func TestKeysThatLeaveAndComeBackLoseAndReorderNothing(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			onBench(t, func(t *testing.T, b *bench) {
				c := &comings{bench: b, random: rand.New(rand.NewPCG(seed, 0))}
				b.source.Capture = comingCapture{&b.capture, c.reached[:]}
				long := bytes.Repeat([]byte("v"), 3<<10)
				for i := range comingKeys * comingBeats {
					b.stored = append(b.stored, region.Change{Key: []byte{byte(i / comingBeats)}, Timestamp: beatAt(i%comingBeats + 1), Value: long[:len(long)>>c.random.IntN(12)]})
				}
				var followers [4]*follower
				for step := range 8 * comingBeats {
					c.now = step / 8
					c.step()
					switch f := &followers[c.random.IntN(len(followers))]; {
					case *f == nil:
						*f = c.follow(t)
					case !(*f).step(t):
						(*f).Dismiss()
						*f = nil
					}
					synctest.Wait()
				}
				for _, f := range followers {
					if f != nil {
						f.Dismiss()
					}
				}
			})
		})
	}
}
