package cli

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/ops/authority"
	"quarry.example/quarry/tlsfolder"
)

type certsGroup struct {
	Issue   certsCmd   `cmd:"" default:"withargs" help:"Make a certificate, and the cluster's authority if there is none. The word \"issue\" may be left out."`
	Revoke  revokeCmd  `cmd:"" help:"Shut the certificates that have been issued under a name out of every server, for good. One that \"quarry certs\" did not make counts as issued at the start of its validity."`
	Revoked revokedCmd `cmd:"" help:"List the names that have been revoked."`
}

type revokeCmd struct {
	clusterFlags
	Name string `arg:"" help:"The certificates' name, which is the last part of the folder that they were issued to. Or the path of such a folder."`
	Keep string `env:"-" type:"path" placeholder:"FOLDER" help:"Spare the certificate in this folder, and later ones. Renew the holder's first, and it is never shut out."`
}

// request refuses a path that leads to no certificate, since revoking it as a name would shut nobody out.
func (cmd *revokeCmd) request() (client.Revocation, error) {
	r := client.Revocation{Name: cmd.Name}
	if strings.TrimSpace(r.Name) == "" {
		return r, errors.New("the name is empty")
	}
	if cmd.namesFolder() {
		folder := strings.TrimSuffix(r.Name, string(filepath.Separator)+tlsfolder.CertificateFile)
		held, err := authority.ReadCertificate(folder)
		if err != nil {
			return r, fmt.Errorf("%w: give the name alone, such as %s", err, shellWord(filepath.Base(folder)))
		}
		r.Name = held.Subject.CommonName
	}
	if cmd.Keep != "" {
		kept, err := authority.ReadCertificate(cmd.Keep)
		if err != nil {
			return r, fmt.Errorf("--keep: %w", err)
		} else if kept.Subject.CommonName != r.Name {
			return r, fmt.Errorf("--keep: the certificate in %s is named %q, not %q", cmd.Keep, kept.Subject.CommonName, r.Name)
		}
		r.Before = security.Issued(kept)
	}
	return r, nil
}

func (cmd *revokeCmd) Run(ctx context.Context, env *Env) error {
	request, err := cmd.request()
	if err != nil {
		return err
	}
	dir, held := cmd.folderNearby(env)
	return cmd.withClient(env, func(c *client.Client) error {
		inForce, err := c.Revoke(ctx, request)
		if err != nil {
			return err
		}
		switch survives := held != nil && !security.Issued(held).Before(inForce.Before); {
		case cmd.Keep != "" && inForce.Before.After(request.Before):
			return fmt.Errorf("--keep: the certificate in %s had been revoked already, with the earlier ones: issue a new one", cmd.Keep)
		case held != nil && held.Subject.CommonName != inForce.Name:
			return fmt.Errorf("the name %q is revoked, but the certificate in %s is named %q, and still works: to shut that out, run this again with its path",
				inForce.Name, dir, held.Subject.CommonName)
		case survives && cmd.Keep != "":
			return fmt.Errorf("the certificate in %s still works, since by its issuer's clock it is no older than the one in %s: run this again without --keep", dir, cmd.Keep)
		case survives:
			// Its issuer's clock was ahead.
			if inForce, err = c.Revoke(ctx, client.Revocation{Name: inForce.Name, Before: security.Issued(held).Add(time.Millisecond)}); err != nil {
				return fmt.Errorf("earlier certificates are revoked, but not the one in %s, whose issuer's clock said %s: %w", dir, issuedText(security.Issued(held)), err)
			}
		}
		return env.Print(revocationJSON(&inForce), func(w io.Writer) {
			fmt.Fprintf(w, "Revoked every certificate named %s that was issued before %s. Later ones work.\n", text(inForce.Name), issuedText(inForce.Before))
			switch ahead := time.Until(inForce.Before); {
			case cmd.Keep != "":
				fmt.Fprintf(w, "The one in %s, issued %v ago, still works. If that is the one that has leaked, renew it and run this again.\n", cmd.Keep, (-ahead).Round(time.Second))
			case ahead > 0:
				fmt.Fprintf(w, "This machine's clock is behind the cluster's or the issuer's, so wait %v before you issue one here.\n", ahead.Round(time.Second))
			}
			if dir == "" {
				fmt.Fprintln(w, "No folder nearby has a certificate of that name, so check the spelling: the cluster does not know which names were issued. "+
					"If the issuer's clock may have been ahead, run this again with the path of the certificate's folder.")
			}
		})
	})
}

// folderNearby returns the folder that the name most likely stands for, if any, and its certificate unless that is to be kept.
func (cmd *revokeCmd) folderNearby(env *Env) (dir string, held *x509.Certificate) {
	if cmd.Keep != "" && !cmd.namesFolder() {
		return cmd.Keep, nil
	} else if cmd.namesFolder() {
		held, _ = authority.ReadCertificate(cmd.Name) // request has read it.
		if kept, err := authority.ReadCertificate(cmd.Keep); cmd.Keep != "" && err == nil && kept.Equal(held) {
			held = nil
		}
		return cmd.Name, held
	}
	for _, parent := range []string{filepath.Dir(env.TLSDir), "certs", "."} {
		path := filepath.Join(parent, cmd.Name)
		if found, err := authority.ReadCertificate(path); err == nil && (held == nil || found.Subject.CommonName == cmd.Name) {
			dir, held = path, found
		}
	}
	return dir, held
}

func (cmd *revokeCmd) namesFolder() bool {
	return strings.ContainsRune(cmd.Name, filepath.Separator) || cmd.Name == "."
}

func issuedText(at time.Time) string { return at.UTC().Format("2006-01-02T15:04:05.000Z") }

func revocationJSON(r *client.Revocation) any {
	return map[string]any{"name": r.Name, "issued_before": r.Before.UTC()}
}

type revokedCmd struct{ clusterFlags }

func (cmd *revokedCmd) Run(ctx context.Context, env *Env) error {
	return cmd.withClient(env, func(c *client.Client) error {
		all, err := c.Revocations(ctx)
		if err != nil {
			return err
		}
		return printRows(env, "NAME\tISSUED BEFORE", all, revocationJSON, func(w io.Writer, r *client.Revocation) {
			fmt.Fprintf(w, "%s\t%s\n", text(r.Name), issuedText(r.Before))
		})
	})
}
