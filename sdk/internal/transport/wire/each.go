package wire

import (
	"errors"
	"net"
	"os"
	"time"

	"quarry.example/quarry/internal/transport/poll"
)

// Each passes every frame to handle, until that or the connection fails. A frame is only lent.
func (r *FrameReader) Each(handle func(Frame) error) error {
	for {
		frames, err := r.Next()
		for i := 0; i < len(frames) && err == nil; i++ {
			err = handle(frames[i])
		}
		if err != nil {
			return err
		}
	}
}

// EachIn is Each for whole frames that are in memory.
func EachIn(frames []byte, handle func(Frame) error) error {
	r := FrameReader{unread: frames}
	_, err := r.split(len(frames))
	for i := 0; i < len(r.frames) && err == nil; i++ {
		err = handle(r.frames[i])
	}
	return err
}

// Impatient is a connection whose reads fail if nothing comes for too long. Time between reads does not count, so
// a busy reader never blames the other end.
type Impatient struct {
	net.Conn
	Limit time.Duration
	// Waiting, if set, is told as each read begins and ends.
	Waiting func(begins bool)
}

func (c *Impatient) Read(p []byte) (int, error) {
	if c.Waiting != nil {
		c.Waiting(true)
		defer c.Waiting(false)
	}
	for {
		_ = c.SetReadDeadline(time.Now().Add(c.Limit))
		before := poll.Arrived(c.Conn)
		if n, err := c.Conn.Read(p); n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) || poll.Arrived(c.Conn) == before {
			return n, err
		}
	}
}
