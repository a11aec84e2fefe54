// Package commands tests the command line's status, health and output.
package commands

import (
	"testing"

	"quarry.example/quarry/server/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
