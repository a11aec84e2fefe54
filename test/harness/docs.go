package harness

import (
	"context"
	"io"
	"os"
	"strings"
	"syscall"
	"time"

	"quarry.example/quarry/server/internal/cli"
)

// InDocs is set for the quarry commands that come from the docs.
const InDocs = "RUN_FROM_DOCS"

// runFromDocs is quarry, but for pressing Ctrl-C on commands that would run for long or for ever.
func runFromDocs(args []string) int {
	switch args[0] {
	case "watch":
		defer interruptOnceBegun()()
	case "up", "sim":
		// These have tests of their own, at a size that suits a test. Here only their flags are checked.
		ended, cancel := context.WithCancel(context.Background())
		cancel()
		if code := cli.Run(ended, args, os.Stdout, os.Stderr); code == 2 {
			return code
		}
		return 0
	case "status", "member":
		for deadline := time.Now().Add(Patience); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
			var said strings.Builder
			if code := cli.Run(context.Background(), args, os.Stdout, io.MultiWriter(os.Stderr, &said)); code == 0 || !refusedForNow(args, said.String()) {
				return code
			}
		}
	}
	return cli.Main(args)
}

// interruptOnceBegun presses Ctrl-C a moment after the command has said that it has begun. flush passes on its last words.
func interruptOnceBegun() (flush func()) {
	heard, said, err := os.Pipe()
	if err != nil {
		panic(err)
	}
	stderr, ended := os.Stderr, make(chan struct{})
	os.Stderr = said
	go func() {
		defer close(ended)
		_, _ = io.CopyN(stderr, heard, 1)
		time.AfterFunc(2*time.Second, func() { _ = syscall.Kill(os.Getpid(), syscall.SIGINT) })
		_, _ = io.Copy(stderr, heard)
	}()
	return func() {
		_ = said.Close()
		<-ended
	}
}
