package client

import (
	"context"
	"iter"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// Page is part of a scan. It may be short, or even empty, before the end.
type Page struct {
	Spans []region.Span
	// Next is where the next page starts. It is empty after the last page.
	Next []byte
}

// ScanPage lists up to limit of the regions and gaps that touch keys and pass filter, in key order.
// A limit of 0 means 1,024.
func (c *Client) ScanPage(ctx context.Context, keys region.Range, filter region.Filter, limit int) (Page, error) {
	return c.scanPage(ctx, new(wire.SpanList), keys, filter, limit)
}

func (c *Client) scanPage(ctx context.Context, list *wire.SpanList, keys region.Range, filter region.Filter, limit int) (Page, error) {
	if limit < 0 {
		return Page{}, refusal.Invalid.Because("a page cannot hold %d spans", limit)
	}
	request, err := proto.Marshal(&quarryv1.ScanRequest{
		Range: wire.RangeToProto(keys), Filter: wire.FilterToProto(filter), Limit: uint32(min(limit, region.MaxBatch)), MarkUnmeasured: true, WithRoles: true,
	})
	if err != nil {
		return Page{}, refusal.Invalid.If(err)
	}
	body, err := c.scans.do(ctx, wire.OpScan, request)
	if err != nil {
		return Page{}, err
	}
	d := wire.Decode(body)
	next := d.Bytes()
	if err := list.Decode(&d); err != nil {
		return Page{}, refusal.Unavailable.If(err)
	}
	return Page{Spans: list.Spans, Next: next}, nil
}

// Scan yields every region and gap that touches keys and passes filter, in key order, or stops
// with an error. Each span is valid until the next is yielded. The map can change during a scan,
// so a span may start before the end of the one before it; it is then the newer of the two.
func (c *Client) Scan(ctx context.Context, keys region.Range, filter region.Filter) iter.Seq2[*region.Span, error] {
	return func(yield func(*region.Span, error) bool) {
		const pageSpans = 4096
		var list wire.SpanList
		for rest := keys; ; {
			page, err := c.scanPage(ctx, &list, rest, filter, pageSpans)
			if err != nil {
				yield(nil, err)
				return
			}
			for i := range page.Spans {
				if !yield(&page.Spans[i], nil) {
					return
				}
			}
			rest.Start = page.Next
			if len(page.Next) == 0 {
				return
			}
		}
	}
}
