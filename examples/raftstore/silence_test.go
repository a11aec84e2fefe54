package main

import (
	"bytes"
	"encoding/gob"
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestASnapshotWhoseSenderHasGoneIsNotWaitedFor(t *testing.T) {
	errWaited := errors.New("the body was waited for")
	for name, meanwhile := range map[string]func(*link){
		"silent":    func(l *link) { l.silent = silentTicks },
		"restarted": func(l *link) { l.incoming = new(inlet) },
		"alive":     func(*link) {},
	} {
		l, _ := liveLink(idleStore(t), 2)
		head := new(bytes.Buffer)
		require.NoError(t, gob.NewEncoder(head).Encode(snapshot{From: 2, State: stateOf(7, "a", "b", 1, 1, 1, 2)}))
		err := standIn(l.s, func() error {
			_, err := l.s.serveSnapshot(&http.Request{Body: io.NopCloser(io.MultiReader(head, iotest.ErrReader(errWaited)))})
			return err
		}, func() { meanwhile(l) })
		require.Error(t, err)
		require.Equal(t, name == "alive", errors.Is(err, errWaited), "%s: %v", name, err)
	}
}
