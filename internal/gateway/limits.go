package gateway

import (
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/serving/framedserver"
)

// clipped passes on the answer to a lookup as a limited certificate may see it. The replica has seen only the gateway's.
type clipped struct {
	framedserver.Replier
	own    *security.Limits
	extras wire.Extras
}

func (c clipped) Reply(ticket framedserver.Ticket, body []byte, err error) {
	var list wire.SpanList
	if d := wire.Decode(body); err == nil {
		err = refusal.Unavailable.If(list.Decode(&d))
	}
	if err != nil {
		c.Replier.Reply(ticket, nil, err)
		return
	}
	var out []byte
	for _, span := range list.Spans {
		switch own, found := c.own.Clip(span.Range); {
		case !found:
			span = region.Span{}
		case !span.IsGap() || !span.Range.Equal(region.Range{}): // The zero Span says that nothing was found.
			span.Range = own
		}
		out = wire.AppendSpan(out, &span, c.extras)
	}
	c.Replier.Reply(ticket, out, nil)
}
