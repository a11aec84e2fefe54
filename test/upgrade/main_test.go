//go:build upgrade

// Package upgrade tests upgrades from earlier releases, which it builds from the repository's history.
package upgrade

import (
	"testing"

	"quarry.example/quarry/server/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
