package security

import (
	"cmp"

	"quarry.example/quarry/internal/fairshare"
)

// Holder returns what all of one holder's certificates have in common, and no other's. It is empty without TLS.
func (id Identity) Holder() string {
	if id.unchecked {
		return ""
	}
	return id.URI().String() + " " + id.name
}

// Claimant returns whose share of a server's pools a verified caller takes.
func (id Identity) Claimant() fairshare.Claimant { return id.claimant }

// PartOfCluster reports whether the caller is a store, a feed server or an administrator such as the planner. Without TLS, its own word is taken.
func (id Identity) PartOfCluster(saysSo bool) bool {
	if id.unchecked {
		return saysSo
	}
	return id.Limits == nil && (id.Role == Store || id.Role == Feed || id.Role == Admin)
}

// AdministratorName returns the name under which an administrator owns the subscriptions that it
// consumes. It is empty for any other role, and without TLS.
func (id Identity) AdministratorName() string {
	if id.unchecked || id.Role != Admin {
		return ""
	}
	return cmp.Or(id.name, string(Admin))
}
