//go:build known

package cases

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"os"
	"testing"
)

// A reader connects to a gateway, announces a request of 64 MiB, and hangs up.
func TestMA15_AGatewayLetsGoOfAConnectionThatAnnouncedTooMuch(t *testing.T) { announce(t, 64*mib) }

// It announces 20 MiB, which is past the limit too.
func TestMA15_Control(t *testing.T) { announce(t, 20*mib) }

func announce(t *testing.T, length uint32) {
	k := newCluster(t, 1, true)
	gateway, reader := k.startGateway(), k.certificate("reader", "reader")
	descriptors := func() int {
		open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", gateway.cmd.Process.Pid))
		must(t, err)
		return len(open)
	}
	// The Go client's protocol: its name, and then a frame's length, ID and op, which is a lookup.
	hello := append(binary.LittleEndian.AppendUint32([]byte("QMG1"), length), 1, 0, 0, 0, 7)
	before := descriptors()
	for range 500 {
		conn, err := tls.Dial("tcp", gateway.address, reader)
		must(t, err)
		_, _ = conn.Write(hello)
		_ = conn.Close()
	}
	if !within(2*patience, func() bool { return descriptors() < before+50 }) {
		t.Errorf("the gateway had %d file descriptors, and %v after 500 clients hung up it has %d", before, 2*patience, descriptors())
	}
}
