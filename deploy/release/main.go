// Command release writes the two Go modules of the commit that is checked out into a folder, laid
// out as a module proxy. Serve it with any web server, or name it as GOPROXY=file://FOLDER.
//
//	go run ./deploy/release FOLDER
package main

import (
	"bytes"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"

	"golang.org/x/mod/modfile"
	"golang.org/x/mod/module"
	"golang.org/x/mod/zip"
)

const sdk = "quarry.example/quarry"

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("usage, at the root of a clone: go run ./deploy/release FOLDER")
	}
	version, err := requiredSDK()
	if err == nil {
		err = errors.Join(write(os.Args[1], "sdk", module.Version{Path: sdk, Version: version}),
			write(os.Args[1], "", module.Version{Path: sdk + "/server", Version: version}))
	}
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("Wrote %s to %s.\n", version, os.Args[1])
}

func committedModFile(dir string) ([]byte, error) {
	show := exec.Command("git", "show", "HEAD:"+path.Join(dir, "go.mod"))
	show.Stderr = os.Stderr
	return show.Output()
}

// requiredSDK returns the release's version, since the servers need the SDK of their own commit.
func requiredSDK() (string, error) {
	text, err := committedModFile("")
	if err != nil {
		return "", err
	}
	parsed, err := modfile.Parse("go.mod", text, nil)
	if err != nil {
		return "", err
	}
	i := slices.IndexFunc(parsed.Require, func(r *modfile.Require) bool { return r.Mod.Path == sdk })
	if i < 0 {
		return "", errors.New("go.mod does not require the SDK")
	}
	return parsed.Require[i].Mod.Version, nil
}

// write refuses to replace a version, whose checksum its users have recorded.
func write(proxy, dir string, m module.Version) error {
	root, err := os.Getwd()
	if err != nil {
		return err
	}
	var archive bytes.Buffer
	if err := zip.CreateFromVCS(&archive, m, root, "HEAD", dir); err != nil {
		return err
	}
	requirements, err := committedModFile(dir)
	if err != nil {
		return err
	}
	versions := filepath.Join(proxy, m.Path, "@v")
	name := filepath.Join(versions, m.Version)
	if _, err := os.Stat(name + ".zip"); err == nil {
		return fmt.Errorf("%s already holds %s", proxy, m)
	}
	if err := os.MkdirAll(versions, 0o755); err != nil {
		return err
	}
	earlier, _ := os.ReadFile(filepath.Join(versions, "list")) // There is none at first.
	return errors.Join(
		os.WriteFile(name+".zip", archive.Bytes(), 0o644),
		os.WriteFile(name+".mod", requirements, 0o644),
		os.WriteFile(name+".info", fmt.Appendf(nil, `{"Version": %q}`, m.Version), 0o644),
		os.WriteFile(filepath.Join(versions, "list"), fmt.Appendln(earlier, m.Version), 0o644),
	)
}
