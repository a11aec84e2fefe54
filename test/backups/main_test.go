// Package backups tests backups, recovery from a folder, and every stored format.
package backups

import (
	"testing"

	"quarry.example/quarry/server/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
