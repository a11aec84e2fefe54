//go:build linux

// Distance makes a network device that gives every packet back to the kernel after a delay, for bench/narrow. It needs no
// module for shaping traffic and, like a tunnel, costs time for each packet.
//
// Usage: distance DEVICE DELAY
package main

import (
	"bytes"
	"log"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// queues share the connections, each on two threads.
const queues = 8

type packet struct {
	due  time.Time
	data []byte
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: distance DEVICE DELAY")
	}
	delay := must(time.ParseDuration(os.Args[2]))
	for range queues {
		queue := must(unix.Open("/dev/net/tun", unix.O_RDWR, 0))
		request := must(unix.NewIfreq(os.Args[1]))
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE)
		must(0, unix.IoctlIfreq(queue, unix.TUNSETIFF, request))
		held := make(chan packet, 1<<14)
		go take(queue, delay, held)
		go giveBack(queue, held)
	}
	select {}
}

func take(queue int, delay time.Duration, held chan<- packet) {
	for buf := make([]byte, 1<<16); ; {
		n := must(unix.Read(queue, buf))
		held <- packet{time.Now().Add(delay), bytes.Clone(buf[:n])}
	}
}

func giveBack(queue int, held <-chan packet) {
	for p := range held {
		// Go's own timers would be rounded up to a millisecond.
		for wait := time.Until(p.due); wait > 0; wait = time.Until(p.due) {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(wait))), nil)
		}
		_, _ = unix.Write(queue, p.data) // Like any network, it may lose one.
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
