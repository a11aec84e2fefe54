// Package placement tests orders, rules, drains and the planner.
package placement

import (
	"testing"

	"quarry.example/quarry/server/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
