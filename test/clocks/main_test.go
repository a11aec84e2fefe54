// Package clocks tests timestamps and ages beside wrong clocks.
package clocks

import (
	"testing"

	"quarry.example/quarry/server/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
