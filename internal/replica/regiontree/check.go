package regiontree

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"quarry.example/quarry/server/internal/replica/keytree"
)

// Checker reads a snapshot back as it is made, so that a tree that was damaged in memory is not
// saved in place of the log. It uses the decoder of Restore, and at the end compares the spans with
// the counts that the tree kept. It never touches the tree, so it may run during changes.
type Checker struct {
	want    *census
	got     census
	decoder *decoder
	part    bytes.Reader
	// departures counts those read.
	departures uint64
}

// census is what the tree knows of its spans without walking them.
type census struct {
	total keytree.Weight
	// reported counts the spans reported in this cycle, and idSum adds up the regions' IDs.
	reported, idSum uint64
}

func (c *census) subtract(other census) {
	*c = census{total: c.total.Minus(other.total), reported: c.reported - other.reported, idSum: c.idSum - other.idSum}
}

// Checker returns a checker for the snapshotter's parts.
func (c *Snapshotter) Checker() *Checker {
	checker := &Checker{want: &c.census}
	checker.decoder = newDecoder(&checker.part)
	return checker
}

// Check takes what the next one or more calls of Snapshotter.Step gave, and whether more follows. After
// an error the whole snapshot must be thrown away.
func (c *Checker) Check(part []byte, more bool) error {
	for c.part.Reset(part); c.part.Len() > 0; {
		if err := c.next(part); err != nil {
			return err
		}
	}
	c.got.total = c.decoder.total
	if !more && c.got != *c.want {
		return fmt.Errorf("its spans add up to %+v, but it had counted %+v", c.got, *c.want)
	}
	return nil
}

func (c *Checker) next(part []byte) error {
	switch d := c.decoder; {
	case d.spans == 0:
		return d.header()
	case c.departures < d.older+d.recent:
		c.departures++
		_, err := d.tombstone()
		return err
	case c.departures < d.older+d.recent+d.runs:
		c.departures++
		_, err := d.run()
		return err
	default:
		defer c.part.Reset(nil)
		return c.spans(part[len(part)-c.part.Len():])
	}
}

// spans reads them where they lie.
func (c *Checker) spans(rest []byte) error {
	for d := c.decoder; len(rest) > 0; {
		length, n := binary.Uvarint(rest)
		if n <= 0 || length > uint64(min(len(rest)-n, maxSpanBytes)) {
			return io.ErrUnexpectedEOF
		}
		d.fields, rest = fields{data: rest[n:][:length]}, rest[n:][length:]
		var r record
		if err := d.loadedSpan(&r); err != nil {
			return err
		}
		c.got.reported += bit(r.heard.cycle() == d.cycle)
		c.got.idSum += r.id
	}
	return nil
}
