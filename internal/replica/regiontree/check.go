package regiontree

import (
	"bytes"
	"fmt"

	"quarry.example/quarry/server/internal/replica/keytree"
)

// Checker reads a snapshot back as it is made, so that a tree that was damaged in memory is not
// saved in place of the log. It uses the decoder of Restore, and at the end compares the spans with
// the counts that the tree kept. It never touches the tree, so it may run during changes.
type Checker struct {
	want, got census
	decoder   *decoder
	part      bytes.Reader
	// departures counts those read.
	departures uint64
}

// census is what the tree knows of its spans without walking them.
type census struct {
	total keytree.Weight
	// reported counts the spans reported in this round, and idSum adds up the regions' IDs.
	reported, idSum uint64
}

// Checker returns a checker for a Capture of the tree as it is now.
func (t *Tree) Checker() *Checker {
	c := &Checker{want: census{total: t.total, reported: t.memory.reported, idSum: t.ids.sum}}
	c.decoder = newDecoder(&c.part)
	return c
}

// Check takes what the next one or more calls of Capture.Step gave, and whether more follows. After
// an error the whole snapshot must be thrown away.
func (c *Checker) Check(part []byte, more bool) error {
	for c.part.Reset(part); c.part.Len() > 0; {
		if err := c.next(); err != nil {
			return err
		}
	}
	if c.got.total = c.decoder.total; !more && c.got != c.want {
		return fmt.Errorf("its spans add up to %+v, but it had counted %+v", c.got, c.want)
	}
	return nil
}

func (c *Checker) next() error {
	switch d := c.decoder; {
	case d.spans == 0:
		return d.header()
	case c.departures < d.older+d.recent:
		c.departures++
		_, err := d.departure()
		return err
	case c.departures < d.older+d.recent+d.runs:
		c.departures++
		_, err := d.run()
		return err
	default:
		var r record
		err := d.span(&r)
		c.got.reported += bit(r.heard.round() == d.round)
		c.got.idSum += r.id
		return err
	}
}
