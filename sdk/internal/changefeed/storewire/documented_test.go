package storewire

import (
	"encoding/hex"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func TestTheDocumentedBatchIsWhatAStoreSends(t *testing.T) {
	page, err := os.ReadFile("../../../../proto/store-protocol.md")
	if os.IsNotExist(err) {
		t.Skip("the module is not in its repository")
	}
	require.NoError(t, err)
	_, block, _ := strings.Cut(string(page), "```text")
	block, _, _ = strings.Cut(block, "```")
	events := AppendEvent(nil, 0, &Event{Kind: Commit, Change: region.Change{Key: []byte("k"), Value: []byte("v"), Timestamp: 5}})
	events = AppendEvent(events, uint64(len(events)), &Event{Kind: Tick, Change: region.Change{Timestamp: 6}})
	frame := append(AppendBatchHead(nil, 0, OpBatch, &Batch{Run: 7, To: uint64(len(events))}, len(events)), events...)
	require.Equal(t, hex.EncodeToString(frame), strings.Join(strings.Fields(block), ""))
}
