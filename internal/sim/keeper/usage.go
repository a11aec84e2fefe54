package keeper

import (
	"context"
	"net"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"quarry.example/quarry/internal/transport/packets"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

// Usage is what a process and its machine have used so far. Only Linux tells most of it.
type Usage struct {
	localcluster.Usage
	// Queued is how long the threads of the process's present life were ready to run and had no core.
	Queued time.Duration
	// Cores is the time of all the machine's cores, in seconds.
	Cores procfs.CPUStat
	// DiskBusy is how long the machine's most used disk had work, and Segments how many TCP has received.
	DiskBusy time.Duration
	Segments float64
}

// Usage says what the process has used so far.
func (k *Keeper) Usage(_ struct{}, usage *Usage) error {
	*usage = UsageOf(k.Process.PID(), k.Process.Usage())
	return nil
}

// UsageOf adds the rest to a process's own usage. What cannot be read stays 0.
func UsageOf(pid int, own localcluster.Usage) Usage {
	usage := Usage{Usage: own, Cores: coreTimes()}
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		turns, _ := thread.Schedstat()
		usage.Queued += time.Duration(turns.WaitingNanoseconds)
	}
	if self, err := procfs.Self(); err == nil {
		if counts, _ := self.Snmp(); counts.InSegs != nil {
			usage.Segments = *counts.InSegs
		}
	}
	if system, err := blockdevice.NewDefaultFS(); err == nil {
		disks, _ := system.ProcDiskstats()
		for _, disk := range disks {
			usage.DiskBusy = max(usage.DiskBusy, time.Duration(disk.IOsTotalTicks)*time.Millisecond)
		}
	}
	return usage
}

func coreTimes() procfs.CPUStat {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.CPUStat{}
	}
	stat, _ := system.Stat()
	return stat.CPUTotal
}

// Stolen returns how long the host has withheld this machine's cores, added up.
func Stolen() time.Duration { return time.Duration(coreTimes().Steal * float64(time.Second)) }

// Stolen gives that of a fleet's machine.
func (m *Machine) Stolen(_ struct{}, stolen *time.Duration) error {
	*stolen = Stolen()
	return nil
}

// TimeHandshake gives the network's round trip from this machine to an address, as the two kernels made it, or 0 if there was none.
func (k *Keeper) TimeHandshake(address string, trip *time.Duration) error {
	dialer := net.Dialer{Timeout: time.Second}
	if conn, err := dialer.DialContext(context.Background(), "tcp", address); err == nil {
		defer conn.Close()
		*trip = packets.Handshake(conn.(*net.TCPConn))
	}
	return nil
}
