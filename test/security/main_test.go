// Package security tests certificates, roles and the bounds on what a caller can ask.
package security

import (
	"testing"

	"quarry.example/quarry/server/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
