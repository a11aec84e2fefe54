package storehttp

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync"
	"time"

	"quarry.example/quarry/internal/wake"
)

// silence is how long either end of a call waits for a sign of the other.
const silence = 10 * time.Second

var errSilent = errors.New("the other store has been silent for " + silence.String())

// Call makes a request of a handler from [Answer], and returns its answer or its error. It may take any time, but fails after
// 10 s in which nothing has passed either way.
func Call(client *http.Client, request *http.Request) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	watch := time.AfterFunc(silence, func() { cancel(errSilent) })
	defer watch.Stop()
	alive := func() { watch.Reset(silence) }
	request = request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		Got1xxResponse: func(int, textproto.MIMEHeader) error { alive(); return nil },
	}))
	if body := request.Body; body != nil && body != http.NoBody {
		request.Body = watched{body, alive}
		// The client would wait for a read that is under way.
		context.AfterFunc(ctx, func() { _ = body.Close() })
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(watched{response.Body, alive})
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(cmp.Or(string(bytes.TrimSpace(answer)), response.Status))
	}
	return answer, err
}

// watched takes each read for a sign that what came before has passed.
type watched struct {
	io.ReadCloser
	alive func()
}

func (w watched) Read(p []byte) (int, error) {
	w.alive()
	return w.ReadCloser.Read(p)
}

// Answer serves [Call]. The request has a [Body], and the caller hears every second that serve is still at work.
// An error is sent with the status 503.
func Answer(serve func(*http.Request) ([]byte, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if answer, err := serveAloud(w, r, serve); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		} else {
			_, _ = w.Write(answer)
		}
	})
}

func serveAloud(w http.ResponseWriter, r *http.Request, serve func(*http.Request) ([]byte, error)) ([]byte, error) {
	var speaking sync.WaitGroup
	defer speaking.Wait()
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	speaking.Go(func() {
		for wake.Sleep(ctx, time.Second) {
			w.WriteHeader(http.StatusProcessing)
		}
	})
	r = r.WithContext(ctx)
	r.Body = Body(w, r)
	return serve(r)
}

// Body returns a request's body, which may take any time to arrive. A read fails after 10 s without a byte.
func Body(w http.ResponseWriter, r *http.Request) io.ReadCloser {
	return arriving{r.Body, http.NewResponseController(w)}
}

type arriving struct {
	io.ReadCloser
	connection *http.ResponseController
}

func (a arriving) Read(p []byte) (int, error) {
	if err := a.connection.SetReadDeadline(time.Now().Add(silence)); err != nil {
		return 0, err
	}
	// A body in chunks fills all of p before it returns.
	n, err := a.ReadCloser.Read(p[:min(len(p), 4<<10)])
	if errors.Is(err, io.EOF) {
		// The server would take the deadline for the caller's end, while the handler works.
		_ = a.connection.SetReadDeadline(time.Time{})
	}
	return n, err
}
