//go:build !linux

package localcluster

import (
	"errors"
	"os/exec"
	"time"
)

// startChild starts cmd. Only Linux can bind a child to CPUs or to its parent's life, so here the
// child stays in the parent's process group, where the terminal's signals reach it.
func startChild(cmd *exec.Cmd, _ []int) error { return cmd.Start() }

func holdDiskCalls(bool, func() time.Duration) error { return errors.New("a slow disk needs Linux") }

func awaitStop(int) {}
