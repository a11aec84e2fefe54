// Package members tests replicas that fail, restart, join and leave.
package members

import (
	"testing"

	"quarry.example/quarry/server/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
