package client

import (
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
)

// tidyRanges returns a copy of a subscription's keys: the range that they span, and unless they fill that, their ranges in order.
func tidyRanges(whole region.Range, ranges []region.Range) (region.Range, []region.Range, error) {
	var copies []region.Range
	for _, keys := range rangesOf(whole, ranges) {
		if err := keys.Validate(); err != nil {
			return whole, nil, refusal.Invalid.If(err)
		}
		copies = append(copies, keys.Clone())
	}
	switch union := keymap.Union(copies); {
	case len(union) > region.MaxRanges:
		return whole, nil, refusal.Invalid.Because("a subscription has at most %d separate ranges, not %d", region.MaxRanges, len(union))
	case !whole.Equal(region.Range{}) && !whole.Equal(keymap.Hull(union)):
		return whole, nil, refusal.Invalid.Because("Ranges takes the place of Range, so only one of them may be given")
	case len(union) == 1:
		return union[0], nil, nil
	default:
		return keymap.Hull(union), union, nil
	}
}

func rangesOf(whole region.Range, ranges []region.Range) []region.Range {
	if len(ranges) == 0 {
		return []region.Range{whole}
	}
	return ranges
}

// narrow keeps a subscription without a name to the keys of the client's certificate.
func (s *Subscription) narrow() (err error) {
	own := security.OwnLimits(s.client.config.TLS)
	if s.options.Ranges == nil {
		s.options.Range, err = own.Narrow(s.options.Range)
	}
	for i := 0; i < len(s.options.Ranges) && err == nil; i++ {
		s.options.Ranges[i], err = own.Narrow(s.options.Ranges[i])
	}
	return err
}
