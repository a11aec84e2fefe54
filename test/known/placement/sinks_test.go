//go:build known

package cases

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
)

// fedCluster has a feed server and a store. put returns a write's timestamp.
func fedCluster(t *testing.T) (k *cluster, put func(key string) uint64) {
	k = newCluster(t, 1)
	k.server("feed", "feed").start()
	store := k.newProcess("store", "node")
	store.args = []string{"-id=1", "-first", "-data", store.data, "-endpoints", k.endpoints()[0], "-listen", store.address, "-http", store.http}
	store.start()
	return k, func(key string) (timestamp uint64) {
		eventually(t, "the store takes a write", func() bool {
			request, _ := http.NewRequestWithContext(k.ctx, http.MethodPut, "http://"+store.http+"/keys/"+key, strings.NewReader("value"))
			response, err := http.DefaultClient.Do(request)
			if err == nil {
				defer response.Body.Close()
				said, _ := io.ReadAll(response.Body)
				timestamp, err = strconv.ParseUint(strings.TrimSpace(string(said)), 10, 64)
			}
			return err == nil
		})
		return timestamp
	}
}

func (k *cluster) startSink(name, to string, flags ...string) *process {
	p := k.newProcess(name, "quarry")
	p.args = append([]string{"sink", "out", "--to", to, "--endpoints", k.endpoints()[0]}, flags...)
	return p.start()
}

// receiver is a webhook at /hook. It notes each key as taken, or as late if a marker had covered it.
type receiver struct {
	url         string
	mu          sync.Mutex
	markers     map[string]uint64
	taken, late []string
}

// newReceiver keeps markers apart by the header, and answers 409 to a line that admit refuses.
func newReceiver(t *testing.T, header string, admit func(request *http.Request, key string) bool) *receiver {
	r, paths := &receiver{markers: map[string]uint64{}}, http.NewServeMux()
	paths.HandleFunc("/hook", func(w http.ResponseWriter, request *http.Request) {
		for lines, source := json.NewDecoder(request.Body), request.Header.Get(header); ; {
			var line struct {
				Key                 string
				Timestamp, Resolved uint64 `json:",string"`
			}
			if lines.Decode(&line) != nil {
				return
			} else if admit != nil && !admit(request, line.Key) {
				w.WriteHeader(http.StatusConflict)
				return
			}
			r.mu.Lock()
			if r.markers[source] = max(r.markers[source], line.Resolved); line.Timestamp > r.markers[source] {
				r.taken = append(r.taken, line.Key)
			} else if line.Resolved == 0 {
				r.late = append(r.late, line.Key)
			}
			r.mu.Unlock()
		}
	})
	server := httptest.NewServer(paths)
	t.Cleanup(server.Close)
	r.url = server.URL + "/hook"
	return r
}

func (r *receiver) passed(timestamp uint64) func() bool {
	return func() (passed bool) {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, marker := range r.markers {
			passed = passed || marker >= timestamp
		}
		return passed
	}
}

func (r *receiver) requireNoneLate(t *testing.T) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.late) > 0 {
		t.Errorf("%q followed a marker that covered them, and %q were taken", r.late, r.taken)
	}
}
