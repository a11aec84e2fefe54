//go:build !linux

package alarm

import (
	"context"
	"time"
)

// Alarm is a Go timer: kqueue, unlike epoll, takes its timeout in nanoseconds.
type Alarm struct {
	open  context.Context
	close context.CancelFunc
}

// New returns an Alarm, which the caller must close.
func New() (*Alarm, error) {
	open, cancel := context.WithCancel(context.Background())
	return &Alarm{open: open, close: cancel}, nil
}

// Close ends the current wait and every later one.
func (a *Alarm) Close() { a.close() }

// WaitUntil returns true once t has come, or false if the Alarm was closed first.
func (a *Alarm) WaitUntil(t time.Time) bool {
	select {
	case <-time.After(time.Until(t)):
	case <-a.open.Done():
	}
	return a.open.Err() == nil
}
