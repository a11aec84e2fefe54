package client

import (
	"context"
	"errors"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
)

// TenantSizes is a list of tenants, in key order. Up to 16,384 of them come in one call, and so at one position.
type TenantSizes struct {
	Tenants []placement.Usage
	// Unassigned is the bytes that lie among tenants and count for none: those of keys that name no tenant, and of regions that a
	// planner has yet to split, or a store to measure.
	Unassigned uint64
}

// Tenants lists the tenants inside keys that hold anything, as the rules with SplitAfter define them, and the other ranges whose rules have MaxBytes.
func (c *Client) Tenants(ctx context.Context, keys region.Range) (TenantSizes, error) {
	return c.listTenants(ctx, keys, false)
}

// OverQuota is Tenants for those that hold more than their MaxBytes, and is far cheaper. A store that enforces quotas calls it every few seconds.
func (c *Client) OverQuota(ctx context.Context, keys region.Range) (TenantSizes, error) {
	return c.listTenants(ctx, keys, true)
}

func (c *Client) listTenants(ctx context.Context, keys region.Range, overQuota bool) (sizes TenantSizes, _ error) {
	for first := true; first || len(keys.Start) > 0; first = false {
		request := &quarryv1.ListTenantsRequest{Range: wire.RangeToProto(keys), OverQuota: overQuota}
		page, err := unary(ctx, c, anyReplica, quarryv1.NewMapServiceClient, quarryv1.MapServiceClient.ListTenants, request)
		if err != nil {
			return TenantSizes{}, err
		}
		for _, tenant := range page.GetTenants() {
			sizes.Tenants = append(sizes.Tenants, wire.UsageFromProto(tenant, page.GetPosition()))
		}
		sizes.Unassigned, keys.Start = sizes.Unassigned+page.GetUnassignedBytes(), page.GetNext()
	}
	return sizes, nil
}

// findBorders gives a split at tenants' borders its keys, so that Obey sees an ordinary one.
func (config *StoreConfig) findBorders(ctx context.Context, order *Order) (err error) {
	step := &order.Steps[order.Index]
	if len(step.Tenants.Separator) == 0 {
		return nil
	}
	if config.Keys == nil {
		return errors.New("the store cannot list its keys")
	}
	step.Keys, err = step.Tenants.Borders(order.Region.Range, func(keys region.Range, yield func([]byte) error) error { return config.Keys(ctx, keys, yield) })
	if err == nil && len(step.Keys) == 0 {
		return errors.New("no key of the region names a tenant")
	}
	return err
}
