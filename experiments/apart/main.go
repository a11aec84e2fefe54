//go:build linux

// Command apart carries IP packets between tun devices after a delay, so that TCP itself sees the distance.
// Each argument N makes the device tunN, for the address 10.0.0.N. See the script beside it.
package main

import (
	"flag"
	"log"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

type packet struct {
	due  time.Time
	data []byte
}

func main() {
	delay := flag.Duration("delay", 800*time.Microsecond, "each way")
	jitter := flag.Duration("jitter", 0, "the mean of a random extra, which keeps packets in order")
	flag.Parse()
	queues := map[byte]chan packet{}
	devices := map[byte]int{}
	for _, name := range flag.Args() {
		n, err := strconv.Atoi(name)
		check(err)
		fd, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
		check(err)
		request, err := unix.NewIfreq("tun" + name)
		check(err)
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		check(unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
		devices[byte(n)], queues[byte(n)] = fd, make(chan packet, 1<<14)
	}
	for n, fd := range devices {
		go deliver(queues[n], fd)
		go func() {
			const lastOfDestination = 19
			for buffer := make([]byte, 1<<16); ; {
				length, err := unix.Read(fd, buffer)
				if queue := queues[buffer[lastOfDestination]]; err == nil && queue != nil {
					extra := time.Duration(rand.ExpFloat64() * float64(*jitter))
					queue <- packet{time.Now().Add(*delay + extra), slices.Clone(buffer[:length])}
				}
			}
		}()
	}
	select {}
}

func deliver(queue chan packet, fd int) {
	runtime.LockOSThread()
	check(unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0))
	for p := range queue {
		for wait := time.Until(p.due); wait > 0; wait = time.Until(p.due) {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(wait))), nil)
		}
		_, _ = unix.Write(fd, p.data) // A device that is down loses it.
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
