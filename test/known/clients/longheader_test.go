//go:build known

package cases

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"testing"
	"time"
)

// B11, A4: a request past the limit is refused before it is received. One of over 32 MiB is never refused, and its
// connection is kept after the client has gone.
func TestCL10_AnOverlongReportLeavesNoConnectionBehind(t *testing.T) { overlongReports(t, 33<<20) }

// The control's are past the limit of 16 MiB too, but under 32.
func TestCL10_Control(t *testing.T) { overlongReports(t, 17<<20) }

func overlongReports(t *testing.T, length uint32) {
	const clients, opReport = 100, 4
	k := newCluster(t, 1)
	for _, server := range []*process{k.startGateway(), k.replicas[0]} {
		descriptors := func() int {
			open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", server.cmd.Process.Pid))
			must(t, err)
			return len(open)
		}
		before := descriptors()
		for range clients {
			conn, err := net.Dial("tcp", server.address)
			must(t, err)
			// The protocol's name, and a frame's header: its length, ID and op.
			_, err = conn.Write(append(binary.LittleEndian.AppendUint32([]byte("QMC1"), length), 1, 0, 0, 0, opReport))
			must(t, err)
			must(t, conn.Close())
		}
		time.Sleep(time.Second)
		// Sending a message is allowed 2 s, and 1 s for each MiB.
		if !within(40*time.Second, func() bool { return descriptors() < before+clients/2 }) {
			t.Errorf("40 s after %d clients hung up, quarry %s has %d descriptors open, against %d before", clients, server.args[0], descriptors(), before)
		}
	}
}
