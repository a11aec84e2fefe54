package shelf

import (
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// Parts is feedwire.Parts, but puts a long value on a shelf. The zero value is ready.
type Parts struct {
	short feedwire.Parts
	// head is the beginning of a long change, until its value has begun. change then has its key and its ticket.
	head   []byte
	change region.Change
	value  *Value
}

// Ticket returns that of the value that has begun to come, or nil.
func (p *Parts) Ticket() []byte { return p.change.Value }

// Join takes a frame's changes, and returns those that are now whole. s may be nil.
func (p *Parts) Join(s *Shelf, data []byte, part bool) (whole []byte, err error) {
	if s != nil {
		s.received.Add(uint64(len(data)))
	}
	if p.head == nil && (s == nil || !part || p.short.Begun() || feedwire.ChangeBytes(data) <= ShortBytes) {
		return p.short.Join(data, part), nil
	}
	if p.value == nil {
		p.head = append(p.head, data...)
		valueAt, length := feedwire.ReadHead(p.head, &p.change)
		if valueAt == 0 && part {
			return nil, nil
		} else if valueAt == 0 {
			whole, *p = p.head, Parts{}
			return whole, nil
		}
		if p.value, p.change.Value, err = s.begin(length); err != nil {
			return nil, err
		}
		data = p.head[valueAt:]
	}
	if left := p.value.Length - p.value.written; len(data) > left || part == (len(data) == left) {
		return nil, wire.ErrMalformed
	}
	if err := p.value.write(data); err != nil || part {
		return nil, err
	}
	whole, *p = feedwire.AppendChange(nil, &p.change), Parts{}
	return whole, nil
}
