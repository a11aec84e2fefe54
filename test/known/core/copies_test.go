//go:build known

package cases

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// In these cases a replica's member file shares the fate of its folder. In their controls it stays as it is.

// image copies the machine of a replica that is not running.
func (r *replica) image() string {
	to := filepath.Join(r.k.t.TempDir(), "image")
	require.NoError(r.k.t, os.CopyFS(to, os.DirFS(filepath.Dir(r.folder))))
	return to
}

// revert gives the replica an image's folder, and perhaps its member file. The image may have neither.
func (r *replica) revert(image string, fileToo bool) {
	names := []string{r.folder}
	if fileToo {
		names = append(names, r.folder+".member")
	}
	for _, name := range names {
		require.NoError(r.k.t, os.RemoveAll(name))
		if err := os.Rename(filepath.Join(image, filepath.Base(name)), name); !errors.Is(err, fs.ErrNotExist) {
			require.NoError(r.k.t, err)
		}
	}
}

// imageAtVersion1 restarts replicas, and copies their machines meanwhile.
func (k *cluster) imageAtVersion1(replicas ...*replica) (images []string) {
	k.saveVersion(1)
	for _, r := range replicas {
		r.Kill()
		images = append(images, r.image())
		r.start()
		k.mustServe("after the copy", k.replicas...)
	}
	return images
}

func (k *cluster) saveVersion(version uint64) {
	c := k.connect()
	defer c.Close()
	k.save(c, report(1, "a", version))
}

func (k *cluster) stopAtVersion2() {
	k.saveVersion(2)
	for _, r := range k.replicas {
		r.Stop()
	}
}

// wantVersion2OrNothing gives a case longer than its control to show the wrong answer.
func (r *replica) wantVersion2OrNothing(isCase bool) {
	limit := 3 * time.Second
	if isCase {
		limit = patience
	}
	ctx, cancel := context.WithTimeout(r.k.t.Context(), limit)
	defer cancel()
	if span, err := r.k.connect(r).Locate(ctx, []byte("a")); err == nil && span.Epoch.Version < 2 {
		r.k.t.Errorf("a lookup gave version %d, after version 2 was acknowledged", span.Epoch.Version)
	}
}

func TestQU6_InitWithOnlyAMembersNewMachineFoundsNoSecondCluster(t *testing.T) { initAgain(t, true) }
func TestQU6_Control(t *testing.T)                                             { initAgain(t, false) }

func initAgain(t *testing.T, fileToo bool) {
	k := newCluster(t, 3)
	first := k.replicas[0]
	k.stopAtVersion2()
	first.revert(t.TempDir(), fileToo)
	_, _ = k.run("init", first.start().address) // It should be refused.
	first.wantVersion2OrNothing(fileToo)
}

func TestQU3_TwoOldMachinesCompleteNoOldMembership(t *testing.T) {
	revertAfterReplacement(t, true)
}
func TestQU3_Control(t *testing.T) { revertAfterReplacement(t, false) }

func revertAfterReplacement(t *testing.T, fileToo bool) {
	k := newCluster(t, 3)
	first, removed, ignorant := k.replicas[0], k.replicas[1], k.replicas[2]
	images := k.imageAtVersion1(first, removed)
	ignorant.Stop()
	k.saveVersion(1)
	k.mustRun("member", "replace", "2", k.newReplica().start().address)
	k.stopAtVersion2()
	first.revert(images[0], fileToo)
	removed.revert(images[1], fileToo)
	removed.start()
	ignorant.start()
	first.start().wantVersion2OrNothing(fileToo)
}

func TestKC5_AFalseVouchLosesNothing(t *testing.T) { vouchForAnImage(t, true) }
func TestKC5_Control(t *testing.T)                 { vouchForAnImage(t, false) }

func vouchForAnImage(t *testing.T, fileToo bool) {
	k := newCluster(t, 3)
	reverted, lagging := k.replicas[1], k.replicas[2]
	images := k.imageAtVersion1(reverted)
	lagging.Kill()
	k.stopAtVersion2()
	reverted.revert(images[0], fileToo)
	for _, r := range []*replica{lagging.start(), reverted.start()} {
		eventually(t, "it answers", func() bool { return r.status() != nil })
		_, _ = k.run("member", "vouch", r.address) // One should be refused.
	}
	lagging.wantVersion2OrNothing(fileToo)
}

func TestKC6_AMajorityOfOldMachinesIsRefused(t *testing.T) { revertAll(t, true) }
func TestKC6_Control(t *testing.T)                         { revertAll(t, false) }

func revertAll(t *testing.T, fileToo bool) {
	k := newCluster(t, 3)
	images := k.imageAtVersion1(k.replicas...)
	k.stopAtVersion2()
	for i, r := range k.replicas {
		r.revert(images[i], fileToo)
		r.start()
	}
	k.replicas[0].wantVersion2OrNothing(fileToo)
}
