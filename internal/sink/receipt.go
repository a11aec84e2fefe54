package sink

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// Receipt is a resolved timestamp, with the fencing token of the subscriber that was given it. It lets a consumer that keeps no
// state move a named subscription's checkpoint.
type Receipt struct {
	Checkpoint region.Timestamp
	Token      uint64
}

// MarshalText writes it as one word.
func (r *Receipt) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%d-%016x", r.Checkpoint, r.Token), nil
}

// UnmarshalText reads what MarshalText wrote.
func (r *Receipt) UnmarshalText(typed []byte) error {
	// jq leaves the quotes on unless it is given -r.
	first, second, _ := strings.Cut(strings.Trim(string(typed), "\" \t\r\n"), "-")
	checkpoint, errCheckpoint := strconv.ParseUint(first, 10, 64)
	token, errToken := strconv.ParseUint(second, 16, 64)
	if errCheckpoint != nil || errToken != nil || checkpoint == 0 || token == 0 {
		return fmt.Errorf("%.100q is not a receipt, which is on each resolved line over HTTP, or from \"quarry watch --consume\"", typed)
	}
	*r = Receipt{region.Timestamp(checkpoint), token}
	return nil
}

// Confirm says that everything before the receipt has been dealt with.
func (r *Receipt) Confirm(ctx context.Context, c *client.Client, name string) error {
	named, err := c.Subscription(ctx, name)
	if err != nil {
		return err
	}
	renewal := named.Renewal(r.Token, r.Checkpoint)
	// The replicas know a lost cluster's receipt by its token.
	renewal.ContentsConsumed, renewal.ClusterID = true, c.ClusterID()
	_, err = c.RenewSubscription(ctx, renewal)
	return err
}
