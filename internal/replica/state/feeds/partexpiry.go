package feeds

import (
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

func isExpired(p *part) bool { return p.ExpiredMillis != nil }

// noteProgressOfParts is noteProgress for a subscription that may have parts, each of whose history expires by itself.
// While one's has, only a save of another part renews the subscription.
func (t *Table) noteProgressOfParts(s rules.Step, request *quarryv1.SaveSubscriptionRequest, old, saved *quarryv1.Subscription) (renews bool) {
	if s.Version < rules.Version7 {
		return t.noteProgress(request, old, saved)
	}
	given := request.GetSubscription()
	token := given.GetFencingToken()
	for i, p := range saved.GetParts() {
		if token == 0 || request.GetWorker() != nil || token != p.GetFencingToken() && token != saved.GetFencingToken() {
			continue
		}
		raised := p.GetCheckpoint() > old.GetParts()[i].GetCheckpoint()
		if raised && region.Timestamp(p.GetCheckpoint()) >= t.Retention {
			p.ExpiredMillis = nil
		}
		switch {
		case isExpired(p):
		case given.GetHistoryExpired() && request.GetRelease():
			p.ExpiredMillis, renews = new(t.Uptime), true
		case raised || !request.GetRelease():
			renews = true
		}
	}
	saved.HistoryExpired = slices.ContainsFunc(saved.GetParts(), isExpired)
	if saved.GetHistoryExpired() || slices.ContainsFunc(old.GetParts(), isExpired) {
		return renews
	}
	return t.noteProgress(request, old, saved)
}
