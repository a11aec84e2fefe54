package harness

import (
	"crypto/tls"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/tlsfolder"
)

// Holder is someone with a certificate. A store's is for store 1.
type Holder struct {
	*client.Client
	Dir string
	TLS *tls.Config
}

func (c *Rig) Holder(role security.Role) Holder {
	return c.Named("test-"+string(role), security.Identity{Role: role, Stores: security.Stores{First: 1, Last: 1}})
}

// Tenant is a subscriber that is limited to prefixes.
func (c *Rig) Tenant(name string, prefixes ...string) Holder {
	var keys [][]byte
	for _, prefix := range prefixes {
		keys = append(keys, []byte(prefix))
	}
	limits, err := security.NewLimits(keys...)
	require.NoError(c.T, err)
	return c.Named(name, security.Identity{Role: security.Subscriber, Limits: limits})
}

func (c *Rig) Named(name string, id security.Identity) Holder {
	dir, err := c.Issue(name, id)
	require.NoError(c.T, err)
	h := Holder{Dir: dir}
	h.TLS, err = tlsfolder.Load(dir)
	require.NoError(c.T, err)
	h.Client, err = client.New(client.Config{Endpoints: c.Endpoints(), TLS: h.TLS, Timeout: Patience})
	require.NoError(c.T, err)
	c.T.Cleanup(h.Close)
	return h
}

func (h Holder) Report(r region.Region) error {
	answer := make(chan error, 1)
	reporter := h.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) { answer <- answers[0].Err }})
	defer reporter.Close()
	if err := reporter.Announce([]region.Report{{Region: r, Counter: 1}}, 0); err != nil {
		return err
	}
	return <-answer
}

func Get(t *testing.T, config *tls.Config, url string) (status int, body string) {
	t.Helper()
	browser := &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}, Timeout: Patience}
	response, err := browser.Get(url)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	read, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(read)
}
