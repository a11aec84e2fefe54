// Command known runs the cases of the bugs that are still open, on the programs of this checkout. Run it from the root:
//
//	go run ./test/known [ID or folder...]
//
// Each folder here has cases, named TestID_What, that assert a promise and so are expected to fail, and controls that leave
// the trigger out, named TestID_Control. A case that is a race is named TestID_SometimesWhat.
// The command fails if any other case passes, if a control does not, if a test gives no verdict, or if a case has no control
// in its folder. A bug with a case has a bold ID in the README's known issues. When it is fixed, its case becomes an ordinary test.
//
// The cases under measured/ need the last release, PostgreSQL on the path, or a quiet machine with 8 GiB to spare. So they
// run only if they are named, one at a time.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
)

const measured = "test/known/measured/"

// buildLastRelease puts v0.8.0's program into the folder $0.
const buildLastRelease = `mkdir "$0/old"; git archive 53a99d6f | tar -x -C "$0/old"; go build -C "$0/old" -buildvcs=false -o ../quarry-53a99d6f ./cmd/quarry`

var caseName = regexp.MustCompile(`(?m)^func (Test([A-Z]{2}\d+[ab]?)_\w+)\(`)

// knownCase is one test, a case or a control, and what became of it.
type knownCase struct {
	bug, verdict, output string
	control              bool
}

// folder has its cases by name.
type folder map[string]*knownCase

func main() {
	if err := run(context.Background(), os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, wanted []string) error {
	folders, err := findCases(wanted)
	if err != nil {
		return err
	}
	if len(wanted) == 0 {
		maps.DeleteFunc(folders, func(dir string, _ folder) bool { return isMeasured(dir) })
	}
	var running sync.WaitGroup
	for dir, cases := range folders {
		if !isMeasured(dir) {
			running.Go(func() { cases.run(ctx, dir, 50) })
		}
	}
	running.Wait()
	if err := runMeasured(ctx, folders); err != nil {
		return err
	}
	for _, dir := range slices.Sorted(maps.Keys(folders)) {
		err = errors.Join(err, folders[dir].judge())
	}
	return err
}

func isMeasured(dir string) bool { return strings.HasPrefix(dir, measured) }

// runMeasured builds the programs for those folders, whose cases find them by the environment.
func runMeasured(ctx context.Context, folders map[string]folder) error {
	dirs := slices.DeleteFunc(slices.Sorted(maps.Keys(folders)), func(dir string) bool { return !isMeasured(dir) })
	if len(dirs) == 0 {
		return nil
	}
	programs, err := os.MkdirTemp("", "quarry-known-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(programs)
	said, err := exec.CommandContext(ctx, "go", "build", "-o", programs, "./cmd/quarry", "./examples/node", "./examples/store", "./examples/raftstore").CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, said)
	}
	said, err = exec.CommandContext(ctx, "sh", "-ec", buildLastRelease, programs).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, said)
	}
	for _, dir := range dirs {
		folders[dir].run(ctx, dir, 1, "QUARRY_BINS="+programs, "QUARRY_BIN="+filepath.Join(programs, "quarry"))
	}
	return nil
}

func findCases(wanted []string) (map[string]folder, error) {
	files, err := filepath.Glob("test/known/*/*_test.go")
	more, moreErr := filepath.Glob(measured + "*/*_test.go")
	files, err = append(files, more...), errors.Join(err, moreErr)
	folders := map[string]folder{}
	for _, file := range files {
		source, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		for _, found := range caseName.FindAllStringSubmatch(string(source), -1) {
			name, bug, dir := found[1], found[2], filepath.Dir(file)
			if len(wanted) > 0 && !slices.Contains(wanted, bug) && !slices.Contains(wanted, dir) {
				continue
			}
			if folders[dir] == nil {
				folders[dir] = folder{}
			}
			folders[dir][name] = &knownCase{bug: bug, control: strings.Contains(name, "Control")}
		}
	}
	if err == nil && len(folders) == 0 {
		err = errors.New("there is no such case in test/known")
	}
	return folders, err
}

func (f folder) run(ctx context.Context, dir string, parallel int, env ...string) {
	names := "^(" + strings.Join(slices.Collect(maps.Keys(f)), "|") + ")$"
	cmd := exec.CommandContext(ctx, "go", "test", "-C", dir, "-tags=known", "-json", "-count=1", "-timeout=30m", fmt.Sprint("-parallel=", parallel), "-run", names, ".")
	cmd.Stderr, cmd.Env = os.Stderr, append(os.Environ(), env...)
	events, _ := cmd.Output() // It is expected to fail, and a case with no verdict shows anything worse.
	for line := range strings.Lines(string(events)) {
		var event struct{ Action, Test, Output string }
		if json.Unmarshal([]byte(line), &event) != nil {
			continue
		}
		name, subtest, _ := strings.Cut(event.Test, "/")
		switch c := f[name]; {
		case event.Action == "build-output":
			fmt.Fprint(os.Stderr, event.Output)
		case c == nil:
		case subtest == "" && slices.Contains([]string{"pass", "fail", "skip"}, event.Action):
			c.verdict = event.Action
		default:
			c.output += event.Output
		}
	}
}

func (f folder) judge() (err error) {
	for _, name := range slices.Sorted(maps.Keys(f)) {
		c := f[name]
		switch {
		case c.verdict == "" || c.verdict == "skip":
			err = errors.Join(err, fmt.Errorf("%s gave no verdict:\n%s", name, c.output))
		case c.control && c.verdict == "fail":
			err = errors.Join(err, fmt.Errorf("the control %s failed:\n%s", name, c.output))
		case c.control:
		case !f.hasControl(c.bug):
			err = errors.Join(err, fmt.Errorf("%s has no control", name))
		case c.verdict == "fail":
			fmt.Println("known:", name, "shows its bug, as expected")
		case strings.HasPrefix(name, "Test"+c.bug+"_Sometimes"):
			fmt.Println("known:", name, "did not show its bug this time")
		default:
			err = errors.Join(err, fmt.Errorf("%s passed: if its bug is fixed, make it an ordinary test", name))
		}
	}
	return err
}

func (f folder) hasControl(bug string) bool {
	for _, c := range f {
		if c.control && c.bug == bug {
			return true
		}
	}
	return false
}
