//go:build known

package cases

import "testing"

// An administrator creates a subscription for billing, and search gets to it first.
func meantForAnother(t *testing.T, flags ...string) {
	t.Parallel()
	k := newPlace(t)
	k.secure = true
	k.mustRun("certs", "admin", "certs/admin")
	k.mustRun("certs", "subscriber", "certs/search")
	k.found(1, "quarry")
	k.mustRun(append([]string{"subscription", "create", "billing"}, flags...)...)
	search := k.connect("certs/search")
	_, err := search.Subscription(k.ctx, "billing")
	must(t, err)
	if _, err := search.ResumeSubscription(k.ctx, "billing"); err == nil {
		t.Error("a subscriber that nobody named now owns the subscription")
	}
}

func TestKF23_OnlyANamedSubscriberResumesASubscription(t *testing.T) { meantForAnother(t) }
func TestKF23_Control(t *testing.T)                                  { meantForAnother(t, "--owner=billing") }
