// Package manual tests that the manual's commands run and its links lead somewhere.
package manual

import (
	"testing"

	"quarry.example/quarry/server/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
