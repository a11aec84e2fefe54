package consensus

import (
	"quarry.example/quarry/internal/transport/hostport"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/server/internal/consensus/core"
)

// CheckAddress refuses what cannot be a member's address. One that names no host would lead each replica to its own machine.
func CheckAddress(address string) error {
	if err := hostport.CheckAdvertised(address); err != nil {
		return core.Refused("%s", refusal.From(err).Cause)
	}
	return nil
}
