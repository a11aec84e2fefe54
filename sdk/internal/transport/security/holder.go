package security

import "cmp"

// Holder returns what all of one holder's certificates have in common, and no other's. It is empty without TLS.
func (id Identity) Holder() string {
	if id.unchecked {
		return ""
	}
	return id.URI().String() + " " + id.name
}

// AdministratorName returns the name under which an administrator owns the subscriptions that it
// consumes. It is empty for any other role, and without TLS.
func (id Identity) AdministratorName() string {
	if id.unchecked || id.Role != Admin {
		return ""
	}
	return cmp.Or(id.name, string(Admin))
}
