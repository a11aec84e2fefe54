package client

import (
	"context"
	"sync"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// Locate returns the region that holds key. Where no region does, it returns the gap.
func (c *Client) Locate(ctx context.Context, key []byte) (region.Span, error) {
	return c.lookupOne(ctx, region.Query{By: region.ByKey, Key: key})
}

// Previous returns the region or gap before the one that holds key, or ErrNotFound for the first.
func (c *Client) Previous(ctx context.Context, key []byte) (region.Span, error) {
	span, err := c.lookupOne(ctx, region.Query{By: region.BeforeKey, Key: key})
	if err == nil && len(span.Range.End) == 0 {
		err = refusal.NotFound.Because("nothing comes before the span that holds %.64q", key)
	}
	return span, err
}

// RegionByID returns the region with this ID, or ErrNotFound.
func (c *Client) RegionByID(ctx context.Context, id uint64) (region.Span, error) {
	span, err := c.lookupOne(ctx, region.Query{By: region.ByID, ID: id})
	if err == nil && span.IsGap() {
		err = refusal.NotFound.Because("the map has no region %d", id)
	}
	return span, err
}

func (c *Client) lookupOne(ctx context.Context, query region.Query) (region.Span, error) {
	spans, err := c.Lookup(ctx, []region.Query{query})
	if err != nil {
		return region.Span{}, err
	}
	return spans[0], nil
}

// Lookup answers up to region.MaxBatch queries in one message, with one span for each.
func (c *Client) Lookup(ctx context.Context, queries []region.Query) ([]region.Span, error) {
	if err := wire.ValidateQueries(queries); err != nil {
		return nil, err
	}
	lane, request := c.encodeLookup(queries)
	body, err := lane.do(ctx, wire.OpLookup, request)
	if err != nil {
		return nil, err
	}
	return decodeSpans(&wire.SpanList{Spans: make([]region.Span, 0, len(queries))}, body, len(queries))
}

var spanLists = sync.Pool{New: func() any { return new(wire.SpanList) }}

// LookupFunc is Lookup without the wait: lookups are pipelined on one stream, and done is called
// once with each outcome. The queries may be reused as soon as LookupFunc returns. The spans are
// valid only until done returns.
func (c *Client) LookupFunc(ctx context.Context, queries []region.Query, done func([]region.Span, error)) {
	if err := wire.ValidateQueries(queries); err != nil {
		c.lookups.refuse(func(_ []byte, err error) { done(nil, err) }, err)
		return
	}
	count := len(queries)
	lane, request := c.encodeLookup(queries)
	lane.start(ctx, wire.OpLookup, request, func(body []byte, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		list, _ := spanLists.Get().(*wire.SpanList)
		done(decodeSpans(list, body, count))
		list.Reset()
		spanLists.Put(list)
	})
}

// encodeLookup returns a lookup's body, and the lane for one of its size.
func (c *Client) encodeLookup(queries []region.Query) (*lane, []byte) {
	const overhead = 4
	size := 0
	for _, q := range queries {
		size += len(q.Key) + overhead
	}
	body := wire.AppendQueries(make([]byte, 0, size), queries)
	switch {
	case !wire.SmallLookup(len(queries), len(body)):
		return c.largeLookups, body
	case c.config.PartOfCluster || c.reporter.Load() != nil:
		return c.ownLookups, body
	default:
		return c.lookups, body
	}
}

func decodeSpans(list *wire.SpanList, body []byte, count int) ([]region.Span, error) {
	d := wire.Decode(body)
	if err := list.Decode(&d); err != nil || len(list.Spans) != count {
		return nil, refusal.Unavailable.If(wire.ErrMalformed)
	}
	return list.Spans, nil
}
