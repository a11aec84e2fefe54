package cli

import (
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/ops/authority"
	"quarry.example/quarry/server/internal/ops/keytext"
)

type certsCmd struct {
	Role   security.Role   `arg:"" enum:"replica,store,feed,gateway,reader,subscriber,admin" help:"replica, store, feed, gateway, reader, subscriber or admin."`
	Folder string          `arg:"" help:"Folder to write, which the holder then passes to --tls. An earlier certificate of the same holder is renewed, and a ca.crt with several authorities is kept."`
	CA     string          `name:"ca" default:"certs/ca" type:"path" placeholder:"FOLDER" help:"Folder of the cluster's authority, created on first use. Default: ${default}."`
	Hosts  []string        `placeholder:"HOST" help:"Names and IP addresses at which the holder is reached. Needed by replicas, feed servers, gateways, stores that serve feeds, and sinks with --http."`
	Store  security.Stores `placeholder:"ID" help:"The store that the holder speaks for, or a range such as 1-600."`
	Prefix []Key           `sep:"none" placeholder:"KEY" help:"Limit a subscriber or reader to the keys that start with this. It may be repeated."`
	Days   uint16          `default:"825" help:"Days until the certificate expires."`

	Overwrite bool `env:"-" help:"Replace the folder's certificate even if it is another holder's, is from another authority, or would lose any of its hosts."`
}

func (c *certsCmd) Validate() error {
	for i, host := range c.Hosts {
		c.Hosts[i] = strings.TrimSpace(host)
		if name, _, err := net.SplitHostPort(c.Hosts[i]); err == nil {
			c.Hosts[i] = name
		}
	}
	c.Hosts = slices.DeleteFunc(c.Hosts, func(host string) bool { return host == "" })
	switch {
	case (c.Role == security.Store) != (c.Store != security.Stores{}):
		return errors.New("--store goes with the role store, which needs it")
	case len(c.Hosts) == 0 && slices.Contains([]security.Role{security.Replica, security.Feed, security.Gateway}, c.Role):
		return fmt.Errorf("the role %s needs --hosts: the names or IP addresses at which it is reached", c.Role)
	case len(c.Prefix) > 0 && !c.Role.MayBeLimited():
		return fmt.Errorf("--prefix goes with the role subscriber or reader: the role %s cannot be limited", c.Role)
	case c.Days == 0:
		return errors.New("--days must be at least 1")
	case absolute(c.Folder) == absolute(c.CA):
		return errors.New("the folder must differ from --ca, so that the authority's key is not handed out with it")
	}
	return nil
}

func absolute(path string) string {
	if whole, err := filepath.Abs(path); err == nil {
		return whole
	}
	return path
}

func (c *certsCmd) Run(env *Env) error {
	var prefixes [][]byte
	for _, prefix := range c.Prefix {
		prefixes = append(prefixes, prefix)
	}
	limits, err := security.NewLimits(prefixes...)
	if err != nil {
		return fmt.Errorf("--prefix: %w", err)
	}
	holder := security.Identity{Role: c.Role, Stores: c.Store, Limits: limits}
	if err := authority.CheckRenewal(c.Folder, c.CA, holder, c.Hosts); err != nil && !c.Overwrite {
		return fmt.Errorf("%w; --overwrite replaces it all the same", err)
	}
	old, _ := authority.ReadCertificate(c.Folder) // There may be none.
	signer, created, err := authority.Open(c.CA)
	if err != nil {
		return err
	}
	life := time.Duration(c.Days) * 24 * time.Hour
	if err := signer.Issue(c.Folder, holder, c.Hosts, life); err != nil {
		return err
	}
	trusted, err := authority.CountTrusted(c.Folder)
	if err != nil {
		return err
	}
	if old != nil && *security.IdentityIn(old).URI() != *holder.URI() {
		defer fmt.Fprintf(env.Stderr, "The certificate that it replaces keeps its own rights, in every copy, until you run: quarry certs revoke %s --keep %s\n",
			shellWord(old.Subject.CommonName), shellWord(c.Folder))
	}
	for _, prefix := range c.Prefix {
		if last := rune(prefix[len(prefix)-1]); last < utf8.RuneSelf && (unicode.IsLetter(last) || unicode.IsDigit(last)) {
			defer fmt.Fprintf(env.Stderr, "The prefix %s ends in no separator, so it covers %s too.\n", keytext.Quote(prefix), keytext.Quote(append(slices.Clip(prefix), '2')))
		}
	}
	expires := signer.Expiry(life).Format(time.DateOnly)
	return env.Print(map[string]any{"folder": c.Folder, "role": c.Role, "expires": expires, "ca_created": created, "authorities": trusted, "prefixes": append([]Key{}, c.Prefix...)}, func(w io.Writer) {
		if created {
			fmt.Fprintf(w, "Created an authority in %s. Whoever reads its ca.key can take any role: keep it off the servers.\n", c.CA)
		}
		fmt.Fprintf(w, "Wrote %s for the role %s, valid until %s. Use it with --tls.\n", c.Folder, c.Role, expires)
		if limits != nil {
			fmt.Fprintf(w, "It is limited to %s. Servers of v0.7.0 refuse it.\n", limits)
		}
		if signer.Shortens(life) {
			fmt.Fprintln(w, "That is when the authority expires. To go on past it, move every holder to a new authority first.")
		}
		if trusted > 1 {
			fmt.Fprintf(w, "Its ca.crt trusts %d authorities. Nobody is shut out until every ca.crt holds only the new one.\n", trusted)
		}
	})
}
