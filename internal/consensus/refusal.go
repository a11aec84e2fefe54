package consensus

import (
	"errors"

	"quarry.example/quarry/internal/transport/refusal"
)

// Refusal gives an error of a Node, or any other, the reason that a client is told. It keeps nil.
func Refusal(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, ErrNotReady):
		return refusal.NotReady.If(err)
	case errors.Is(err, ErrRefused), errors.Is(err, ErrAlreadyInitialised):
		return refusal.Invalid.If(err)
	default:
		return refusal.From(err)
	}
}
