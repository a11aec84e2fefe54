package client

import (
	"context"
	"errors"

	"quarry.example/quarry/api/quarryv1"
)

// ResumeSubscription takes a named subscription over, and returns it with a new FencingToken for
// RenewSubscription. Subscribe does this by itself, given a Name.
func (c *Client) ResumeSubscription(ctx context.Context, name string) (NamedSubscription, error) {
	listed, err := c.Subscription(ctx, name)
	if err != nil {
		return NamedSubscription{}, err
	}
	return c.arrive(ctx, listed, func(read NamedSubscription) (NamedSubscription, error) {
		read.Destination, read.Format = 0, ""
		return c.TakeOver(ctx, read)
	})
}

// TakeOver is ResumeSubscription for one as it was read, with the Destination and Format that it is to have or keep.
// It is ErrFenced if that has since been resumed, joined or made again, so a request that arrives late replaces nobody.
func (c *Client) TakeOver(ctx context.Context, read NamedSubscription) (NamedSubscription, error) {
	request := &quarryv1.SaveSubscriptionRequest{MustExist: true, ResumeToken: newToken(), IfTakeovers: new(read.Takeovers)}
	return c.saveSubscription(ctx, read.arrival(), request)
}

// arrival is what a subscriber's first save says of the subscription.
func (s NamedSubscription) arrival() NamedSubscription {
	first := s.Renewal(0, 0)
	first.ID, first.Destination, first.Format = s.ID, s.Destination, s.Format
	return first
}

// arrive makes a subscriber's first save, and again whenever another's has come between that and the read before it.
func (c *Client) arrive(ctx context.Context, read NamedSubscription, save func(NamedSubscription) (NamedSubscription, error)) (NamedSubscription, error) {
	for {
		saved, refused := save(read)
		if !errors.Is(refused, ErrFenced) {
			return saved, refused
		}
		now, err := c.Subscription(ctx, read.Name)
		if err != nil {
			return NamedSubscription{}, err
		}
		if now.ID != read.ID || now.Takeovers == read.Takeovers {
			return NamedSubscription{}, refused
		}
		read = now
	}
}
