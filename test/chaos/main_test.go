// Package chaos tests ownership through random faults, with an operator who follows the advice of quarry status.
package chaos

import (
	"testing"

	"quarry.example/quarry/server/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
