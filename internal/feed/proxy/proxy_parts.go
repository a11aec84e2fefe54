package proxy

import (
	"cmp"
	"errors"
	"hash/crc32"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/region"
)

// begunChange is one of which a proxy has passed on some parts. A gRPC message cannot be taken back, so if the
// change's server is left, the proxy gets it again and leaves those out.
type begunChange struct {
	timestamp region.Timestamp
	// key is the range of the change's alone. Until that has come, head is all that has.
	key  region.Range
	head []byte
	// known is how much of what is yet to be read has been given.
	length, given, known int
	// givenSum is the checksum of what has been given, and knownSum of as much as has come again.
	givenSum, knownSum uint32
	// again, unless it is nil, is a feed whose first change is this one.
	again *merge.Feed
}

func (c *begunChange) add(part []byte) {
	c.givenSum = crc32.Update(c.givenSum, crc32.IEEETable, part)
	if c.given += len(part); c.key.End == nil {
		c.head = append(c.head, part...)
		if key, whole := feedwire.LastKey(c.head); whole {
			c.key, c.head = keymap.Point(key).Clone(), nil
		}
	}
}

// keys is key, with an end that is short enough for a request.
func (c *begunChange) keys() region.Range {
	if len(c.key.End) > region.MaxKeyBytes {
		return keymap.Prefix(c.key.Start)
	}
	return c.key
}

// readRest is read in the middle of a change.
func (p *Proxy) readRest(room []byte) (out feedwire.Message, more bool, err error) {
	c := p.begun
	// With less room than it needs, it comes in parts again, and so with nothing after it.
	p.room, p.joining = room[:0:min(cap(room), c.length-1)], false
	m, more, err := cmp.Or(c.again, p.feed).Read(p.now)
	if err = cmp.Or(p.err, err); errors.Is(err, merge.ErrTorn) && c.key.End != nil {
		// Contents go on with this change anyway.
		if c.known, c.knownSum = c.given, 0; c.again == nil && !p.feed.InContents() {
			c.again = p.follow(merge.Config{Keys: c.keys(), After: c.timestamp - 1})
		}
		return out, true, nil
	} else if err != nil {
		return out, false, err
	}
	known := min(c.known, len(m.Changes))
	if c.knownSum = crc32.Update(c.knownSum, crc32.IEEETable, m.Changes[:known]); known > 0 && known == c.known && c.knownSum != c.givenSum {
		return out, false, merge.ErrTorn
	}
	c.known, out.Changes = c.known-known, room[:copy(room[:cap(room)], m.Changes[known:])]
	if c.add(out.Changes); c.given == c.length {
		p.endChange()
	}
	out.Part = p.begun != nil
	return out, more, nil
}

func (p *Proxy) endChange() {
	if p.begun != nil && p.begun.again != nil {
		p.begun.again.Close()
	}
	p.begun = nil
}
