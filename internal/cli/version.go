package cli

import (
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
)

type versionCmd struct{}

func (versionCmd) Run(env *Env) error {
	result := struct {
		Version  string `json:"version"`
		Go       string `json:"go"`
		Platform string `json:"platform"`
	}{version(), runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH}
	return env.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "quarry %s, built with %s for %s\n", result.Version, result.Go, result.Platform)
	})
}

// release is the version that this source is, or will become. go.mod requires the SDK at the same one.
const release = "v0.9.0"

// version is the tag or commit that the Go toolchain stamped into the binary, if it did.
func version() string {
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" && build.Main.Version != "(devel)" {
		return build.Main.Version
	}
	return release + "-devel"
}
