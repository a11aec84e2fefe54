// Package feeds tests named subscriptions, groups and retention.
package feeds

import (
	"testing"

	"quarry.example/quarry/server/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
