// Command raft36 stands for a storage node that replicates with raft 3.6. Later versions pass
// entries by pointer, so it compiles only if importing Quarry leaves its raft alone.
package main

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/client"
	"quarry.example/quarry/storefeed"
)

func main() {
	fmt.Println(raft.NewMemoryStorage().Append([]raftpb.Entry{{Index: 1, Term: 1}}))
	fmt.Println(client.New(client.Config{}))
	fmt.Println(storefeed.NewServer(1))
}
