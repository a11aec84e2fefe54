package storenode

import (
	"context"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/holdings"
)

// holder is the Node's client.Holder.
type holder struct{ *Node }

func (h holder) Standing() client.Standing {
	v := h.view.Load()
	standing := v.Standing()
	standing.Refused = slices.ContainsFunc(v.served, func(r *led) bool { return r.refusals.Load() > 1 })
	return standing
}

func (h holder) Join(ctx context.Context, cluster, survey uint64) ([]client.Claim, error) {
	err := h.change(ctx, func(l *holdings.Ledger) (holdings.Edit, error) {
		if cluster != l.Session.Cluster {
			return holdings.Edit{}, h.fatal(client.ErrWrongCluster)
		}
		return l.Join(survey)
	})
	return h.view.Load().List(), err
}

func (h holder) Resume(ctx context.Context) error {
	return h.change(ctx, func(l *holdings.Ledger) (holdings.Edit, error) { return l.Resume(), nil })
}

func (h holder) Adopt(ctx context.Context, plan client.Plan) error {
	err := h.change(ctx, func(l *holdings.Ledger) (holdings.Edit, error) { return l.Adopt(&plan), nil })
	if err != nil {
		return err
	}
	if plan.LostBefore != 0 && len(plan.Grants) > 0 {
		h.config.Logger.Warn("a survey has granted the store keys that were lost", "store", h.config.Store.ID, "survey", plan.Generation, "regions", len(plan.Grants))
	}
	h.process.Running.Go(h.heartbeat)
	return nil
}

func (h holder) KeepRoll(_ context.Context, roll client.Roll) error {
	if h.view.Load().unsaved != nil {
		return client.ErrWrongCluster
	}
	if err := context.Cause(h.life); err != nil {
		return err
	}
	_, err := h.config.Engine.Save(Batch{Records: map[string][]byte{rollRecord: encode(roll)}})
	return h.fatal(err)
}
