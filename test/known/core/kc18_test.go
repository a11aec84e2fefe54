//go:build known

package cases

import (
	"strings"
	"testing"
)

// Two disks of three are sound.
func TestKC18_ASoundMajorityServes(t *testing.T) {
	for name, fault := range map[string]func(r []*replica){
		"a crash beside a dead voter": func(r []*replica) { r[2].Kill(); r[1].Kill(); r[1].start() },
		"all crash and two return":    func(r []*replica) { r[0].Kill(); r[1].Kill(); r[2].Kill(); r[0].start(); r[1].start() },
		"the witness of a clean stop dies": func(r []*replica) {
			r[1].Stop()
			if strings.Contains(r[1].LogTail(), "witnesses=[1]") {
				r[0], r[2] = r[2], r[0]
			}
			r[2].Kill()
			r[1].start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			k := newCluster(t, 3)
			fault(k.replicas)
			k.mustServe("with two sound disks of three", k.replicas[:2]...)
		})
	}
}

func TestKC18_Control(t *testing.T) {
	k := newCluster(t, 3)
	k.replicas[2].Kill()
	k.mustServe("beside a dead voter", k.replicas[:2]...)
}
