package planner

import (
	"bytes"

	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
)

// tenancy is how a region lies among the tenants of its rule.
type tenancy uint8

const (
	// noTenants is for a region whose rule has none.
	noTenants tenancy = iota
	// firstOfTenant and restOfTenant regions are one tenant's.
	firstOfTenant
	restOfTenant
	// vacant regions lie between tenants, or across them, and have no keys. A new tenant shows when one of them becomes shared.
	vacant
	shared
)

func tenancyOf(r *region.Region, rule *placement.Rule) tenancy {
	switch tenant, found := rule.Tenants().Of(r.Range.Start); {
	case len(rule.SplitAfter) == 0:
		return noTenants
	case rule.Shares(r):
		return shared
	case !found || !tenant.Covers(r.Range):
		return vacant
	case bytes.Equal(tenant.Start, r.Range.Start):
		return firstOfTenant
	default:
		return restOfTenant
	}
}

// splitAtTenants has stores split their shared regions. Only they know which tenants there are.
func (p *planner) splitAtTenants() {
	for i := range p.regions {
		r := &p.regions[i]
		if r.tenancy != shared || r.edges > 0 || r.unmeasured || !p.maySplit(r) || !p.stores[r.leader].FindsTenants ||
			p.pauses.holds(r.id, Rule, nil) {
			continue
		}
		if c := p.set(i, Rule, p.peersOf(r), r.leader); c != nil {
			c.tenants = p.index[r.piece].Tenants()
		}
	}
}

// mayJoin says whether merging a region with the next leaves every tenant's size exact. The borders of a tenant that is gone do not stay.
func mayJoin(r, next *entry) bool {
	isEmpty := func(r *entry) bool { return r.tenancy != shared && r.bytes == 0 }
	return r.tenancy == noTenants || r.tenancy <= restOfTenant && next.tenancy == restOfTenant || isEmpty(r) && isEmpty(next)
}

// whyShared returns what keeps a shared region as it is, if the plan says nothing else of it.
func (p *planner) whyShared(r *entry) Obstacle {
	if !p.stores[r.leader].FindsTenants {
		return keysUnknown
	}
	return noTenantFound
}
