package consensus

import (
	"bufio"

	"quarry.example/quarry/server/internal/consensus/core"
)

// ReadSeed gives read the state of a replica whose Status is Seeded, which the application is given only after Init. It precedes Run.
func (n *Node) ReadSeed(read func(*bufio.Reader) error) error { return core.ReadSeed(n.folder, read) }

// FormerMembers are the others of its Status's LastCluster, as they were when the replica last belonged to that.
func (n *Node) FormerMembers() []Member { return n.core.FormerMembers() }
