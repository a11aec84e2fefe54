// Command quarry runs, inspects and simulates Quarry's metadata service. See "quarry --help".
package main

import (
	"os"

	"quarry.example/quarry/server/internal/cli"
)

func main() {
	os.Exit(cli.Main(os.Args[1:]))
}
