package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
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
	if strings.ContainsRune(r.Name, filepath.Separator) || r.Name == "." {
		held, err := authority.ReadCertificate(r.Name)
		if err != nil {
			return r, fmt.Errorf("%w: give the name alone, such as %s", err, shellWord(filepath.Base(r.Name)))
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
	return cmd.withClient(env, func(c *client.Client) error {
		inForce, err := c.Revoke(ctx, request)
		if err != nil {
			return err
		}
		if cmd.Keep != "" && inForce.Before.After(request.Before) {
			return fmt.Errorf("--keep: the certificate in %s had been revoked already, with the earlier ones: issue a new one", cmd.Keep)
		}
		return env.Print(revocationJSON(&inForce), func(w io.Writer) {
			fmt.Fprintf(w, "Revoked every certificate named %s that was issued before %s. Later ones work.\n", text(inForce.Name), issuedText(inForce.Before))
			if ahead := time.Until(inForce.Before); ahead > 0 {
				fmt.Fprintf(w, "This machine's clock is behind the cluster's, so wait %v before you issue one here.\n", ahead.Round(time.Second))
			}
			if around := cmd.folderWithoutIt(env); around != "" {
				fmt.Fprintf(w, "%s has no folder of that name, so check the spelling: the cluster does not know which names were issued.\n", around)
			}
		})
	})
}

// folderWithoutIt returns the folder around the administrator's own, if certificates are issued there and none nearby has the name that was typed.
func (cmd *revokeCmd) folderWithoutIt(env *Env) string {
	around := filepath.Dir(env.TLSDir)
	_, errAuthority := os.Stat(filepath.Join(around, "ca", tlsfolder.AuthorityFile))
	issued := slices.ContainsFunc([]string{around, "certs", "."}, func(dir string) bool {
		_, err := authority.ReadCertificate(filepath.Join(dir, cmd.Name))
		return err == nil
	})
	if errAuthority != nil || issued || cmd.Keep != "" || cmd.Name != filepath.Base(cmd.Name) {
		return ""
	}
	return around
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
