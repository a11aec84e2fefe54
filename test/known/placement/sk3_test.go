//go:build known

package cases

import "testing"

// A subscription is made again, with its contents, and sent to the same webhook.
func madeAgain(t *testing.T, header string) {
	k, put := fedCluster(t)
	to := newReceiver(t, header, nil)
	put("b")
	for _, prefix := range []string{"a", "b"} {
		k.mustRun("subscription", "create", "out", "--contents", "--prefix", prefix)
		sink := k.startSink("sink", to.url)
		eventually(t, "a marker comes", to.passed(put("other")))
		sink.Kill()
		k.mustRun("subscription", "drop", "out")
	}
	to.requireNoneLate(t)
}

func TestSK3_AWebhookThatKnowsOnlyTheNameGetsNewContents(t *testing.T) {
	madeAgain(t, "Quarry-Subscription")
}
func TestSK3_Control(t *testing.T) { madeAgain(t, "Quarry-Subscription-Id") }
