//go:build known

package cases

import (
	"strings"
	"testing"
)

// A second sink is started beside a healthy one, perhaps with a slip in the webhook's path.
func secondSink(t *testing.T, slip string) {
	k, put := fedCluster(t)
	to := newReceiver(t, "Quarry-Subscription-Id", nil)
	k.mustRun("subscription", "create", "out")
	first := k.startSink("first", to.url)
	eventually(t, "a marker comes", to.passed(put("a")))
	second := k.startSink("second", to.url+slip)
	eventually(t, "one of them ends", func() bool { return strings.Contains(first.log()+second.log(), "quarry: ") })
	if !within(patience, to.passed(put("b"))) {
		t.Errorf("no sink is left:\n%s%s", first.log(), second.log())
	}
}

func TestCN11_ASinkWithAWrongPathEndsNoOther(t *testing.T) { secondSink(t, "x") }
func TestCN11_Control(t *testing.T)                        { secondSink(t, "") }
