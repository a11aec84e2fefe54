package storenode

import (
	"context"
	"errors"

	"quarry.example/quarry/client"
)

// awaitRemoval returns once the node has stopped. If its store has been removed, the folder then says so, and a cluster
// that is restored from an earlier backup does not take it for an owner.
func (n *Node) awaitRemoval() {
	if <-n.life.Done(); !errors.Is(context.Cause(n.life), client.ErrFenced) {
		return
	}
	if err := n.saveRemoval(); err != nil {
		n.config.Logger.Warn("if the store has been removed, its folder may not say so", "store", n.config.Store.ID, "cause", err)
	}
}

func (n *Node) saveRemoval() error {
	c, id := n.config.Client, n.config.Store.ID
	roll, err := c.Roll(context.WithoutCancel(n.life), id)
	if err != nil || !roll.ShowsRemoved(id) {
		return err
	}
	f, err := n.load()
	if err != nil || f.imported || f.Store != id || f.Cluster != c.ClusterID() || f.roll.ShowsRemoved(id) {
		return err
	}
	_, err = n.config.Engine.Save(Batch{Records: map[string][]byte{rollRecord: encode(roll)}})
	return err
}
