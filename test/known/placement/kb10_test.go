//go:build known

package cases

import (
	"testing"
	"time"

	"quarry.example/quarry/client"
)

// A tool that changes a store's labels does not fence the store.
func TestKB10_AToolThatBuildsARecordFencesNobody(t *testing.T) { toolRegisters(t, true) }

// The tool registers the record that it has listed.
func TestKB10_Control(t *testing.T) { toolRegisters(t, false) }

func toolRegisters(t *testing.T, builds bool) {
	k := newCluster(t, 1)
	tool := k.connect()
	node := k.startNodes(tool, 1)[0]
	node.put("a", "before")
	record := k.store(tool, 1)
	if builds {
		record = client.Store{ID: record.ID, Address: record.Address}
	}
	record.Labels = map[string]string{"rack": "7"}
	// Refusing the tool would keep the promise too.
	t.Log("RegisterStore:", tool.RegisterStore(k.ctx, record))
	_, _ = tool.Timestamp(k.ctx)
	select {
	case <-node.ended:
		t.Errorf("the healthy node has stopped:\n%s", node.log())
	case <-time.After(5 * time.Second):
		node.put("a", "after")
	}
}
