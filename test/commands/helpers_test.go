package commands

import (
	"strings"

	"quarry.example/quarry/server/test/harness"
)

func aimed(d *harness.Demo, args ...string) []string {
	return append(args, "--tls="+d.TLS, "--endpoints="+strings.Join(d.Endpoints, ","))
}
