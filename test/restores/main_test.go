// Package restores tests closed clusters, surveys, fences and resets.
package restores

import (
	"testing"

	"quarry.example/quarry/server/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
