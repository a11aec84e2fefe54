package wire

import (
	"fmt"
	"strconv"
	"strings"

	"quarry.example/quarry/internal/transport/refusal"
)

// The gRPC metadata by which a write takes effect once.
const (
	// WriteIDHeader holds a WriteID, the same in each try of a write.
	WriteIDHeader = "quarry-write-id"
	// PositionTrailer holds the replica's log position at the end of a call, in decimal.
	PositionTrailer = "quarry-position"
	// SettledTrailer is present if the answer is that of every try with this WriteID.
	SettledTrailer = "quarry-write-settled"
)

// ErrPositionAhead refuses a try whose ID has a position that the log has yet to reach, as after a forced recovery.
var ErrPositionAhead = refusal.Forgotten.Because("the log has not reached the position in this write's ID")

// WriteID names a write.
type WriteID struct {
	// After is a log position that the cluster had reached before the first try. It shows whether a write
	// that is not remembered can have been forgotten. With 0 the write is not run, and the caller learns a position.
	After uint64
	// Client is random, and Write is any text that the client uses once.
	Client, Write string
}

func (id WriteID) String() string { return fmt.Sprintf("%d/%s/%s", id.After, id.Client, id.Write) }

// ParseWriteID reads what String writes.
func ParseWriteID(text string) (WriteID, error) {
	position, rest, _ := strings.Cut(text, "/")
	client, write, _ := strings.Cut(rest, "/")
	after, err := strconv.ParseUint(position, 10, 64)
	if err != nil || client == "" || write == "" {
		return WriteID{}, refusal.Invalid.Because("%s must be POSITION/CLIENT/WRITE, such as 1234/9f2c41d07be3/1, not %.64q", WriteIDHeader, text)
	}
	return WriteID{After: after, Client: client, Write: write}, nil
}
