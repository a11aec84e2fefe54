// Package ownership tests that each key has one owner through moves, old folders and restores.
package ownership

import (
	"testing"

	"quarry.example/quarry/server/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
