//go:build known

package cases

import (
	"context"
	"testing"
	"time"

	"quarry.example/quarry/client"
)

// A named subscriber starts, and a forced recovery loses its resume. Nobody else ever resumes the name after it.
func subscriberAcrossForce(t *testing.T, lose bool) {
	f := newForced(t)
	f.program("quarry", "feed", "--listen", f.newAddress(), "--data", t.TempDir())
	n := f.node(2, "-first")
	must(t, n.writes(patience))
	f.mustRun("subscription", "create", "copy")
	f.lose(lose)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	feed, err := f.connect().Subscribe(ctx, client.SubscribeOptions{Name: "copy"})
	must(t, err)
	_, err = feed.Next()
	must(t, err)
	f.force()
	for end := time.Now().Add(12 * time.Second); time.Now().Before(end); {
		if _, err := feed.Next(); err != nil {
			t.Fatalf("the only subscriber ended: %v", err)
		}
	}
}

func TestTE4_ANamedSubscriberWhoseResumeWasLostGoesOn(t *testing.T) { subscriberAcrossForce(t, true) }
func TestTE4_Control(t *testing.T)                                  { subscriberAcrossForce(t, false) }
