//go:build !linux

package localcluster

import "os/exec"

// startChild starts cmd. Only Linux can bind a child to CPUs or to its parent's life, so here the
// child stays in the parent's process group, where the terminal's signals reach it.
func startChild(cmd *exec.Cmd, _ []int) error { return cmd.Start() }

func awaitStop(int) {}

func usableCPUs() []int { return nil }
