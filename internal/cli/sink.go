package cli

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/admin"
	"quarry.example/quarry/server/internal/sink"
)

type sinkCmd struct {
	clusterFlags
	listenFlags
	httpFlags
	originFlag
	Name          string        `arg:"" help:"A subscription from \"quarry subscription create\"."`
	To            string        `required:"" placeholder:"URL" help:"kafka://HOST:PORT,.../TOPIC, kafka+tls://..., postgres://USER@HOST/DATABASE, s3://BUCKET/PATH?endpoint=URL, a webhook's https://..., or a folder as ./PATH or file:///PATH."`
	Table         string        `placeholder:"NAME" help:"The PostgreSQL table, or SCHEMA.NAME, which is created if need be."`
	Format        string        `enum:"quarry,debezium" default:"quarry" help:"How changes are written: quarry, or debezium for Kafka Connect and other readers of Debezium's events."`
	After         moment        `placeholder:"WHEN" help:"Move the checkpoint forward to here first, and so leave out all before: a timestamp, a time, or how long ago."`
	ResolvedEvery time.Duration `placeholder:"DURATION" help:"Least time between two resolved timestamps, and so between two checkpoints. Default: 1s, and 10s for a folder or S3."`
	MaxBytes      int           `default:"1000000" placeholder:"BYTES" help:"Most to send at once to Kafka or a webhook. A longer change goes alone. Default: ${default}."`
	Partitions    uint16        `placeholder:"N" help:"Over how many of a Kafka topic's partitions the keys have gone. A sink asks for it if the records do not show that."`
	User          string        `help:"Kafka's SASL user, PostgreSQL's, or S3's access key in place of AWS_ACCESS_KEY_ID."`
	Password      string        `help:"Its password. Set QUARRY_PASSWORD, or use --config, to keep it out of the process list."`
	SASL          string        `name:"sasl" default:"scram-sha-512" help:"plain, scram-sha-256 or scram-sha-512."`
	Header        []string      `sep:"none" placeholder:"'NAME: VALUE'" help:"A header for each request to a webhook. It may be repeated."`
	ToCA          string        `name:"to-ca" type:"path" placeholder:"FILE" help:"PEM authorities of the destination. Default: the system's."`
	ToCert        string        `type:"path" and:"certificate" placeholder:"FILE" help:"PEM certificate to show the destination."`
	ToKey         string        `type:"path" and:"certificate" placeholder:"FILE" help:"Its key."`
}

func (cmd *sinkCmd) Validate() error {
	switch {
	case cmd.MaxBytes < 1024 || cmd.MaxBytes > sink.MostBytes:
		return fmt.Errorf("--max-bytes is from 1024 to %d, not %d", sink.MostBytes, cmd.MaxBytes)
	case cmd.ResolvedEvery < 0:
		return errors.New("--resolved-every is negative")
	default:
		return nil
	}
}

func (cmd *sinkCmd) Run(ctx context.Context, env *Env) error {
	if err := cmd.checkHTTP(env, cmd.HTTP); err != nil {
		return err
	}
	config, err := cmd.destination(env)
	if err != nil {
		return err
	}
	host, _ := os.Hostname()
	s := &sink.Sink{Name: cmd.Name, Worker: fmt.Sprintf("%s/%d", host, os.Getpid()), Logger: env.Logger}
	s.Format = sink.Format{Debezium: cmd.Format == "debezium", Subscription: cmd.Name, Release: release}
	if s.To, s.ResolvedEvery, err = config.Destination(); err != nil {
		return fmt.Errorf("--to: %w", err)
	}
	if cmd.ResolvedEvery != 0 {
		s.ResolvedEvery = cmd.ResolvedEvery
	}
	cmd.only, s.AfterIsBare = cmd.Cluster, cmd.After.exact && cmd.Cluster == 0
	return cmd.withClient(env, func(c *client.Client) error {
		if s.After, err = cmd.After.start(ctx, c); err != nil {
			return err
		}
		// A feed's last save has no checkpoint in it, so it is not worth waiting out an outage of the replicas for.
		defer context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, c.Close) })()
		s.Client = c
		return cmd.runBeside(ctx, env, s.Run, "", func(_ context.Context, config admin.Config) (*admin.Server, error) {
			return admin.ListenSink(config, s)
		})
	})
}

func (cmd *sinkCmd) destination(env *Env) (config sink.Config, err error) {
	config = sink.Config{
		URL: cmd.To, Subscription: cmd.Name, User: cmd.User, Password: cmd.Password, SASL: cmd.SASL, Header: http.Header{}, MaxBytes: cmd.MaxBytes, Logger: env.Logger,
		Partitions: int(cmd.Partitions), Table: cmd.Table,
	}
	for _, header := range cmd.Header {
		name, value, found := strings.Cut(header, ":")
		if name, value = strings.TrimSpace(name), strings.TrimSpace(value); !found || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return config, errors.New("--header is a name, a colon and a value")
		}
		config.Header.Add(name, value)
	}
	config.TLS, err = cmd.destinationTLS()
	return config, err
}

// destinationTLS returns nil if no flag asks for more than the usual.
func (cmd *sinkCmd) destinationTLS() (config *tls.Config, _ error) {
	if cmd.ToCA != "" || cmd.ToCert != "" {
		config = &tls.Config{MinVersion: tls.VersionTLS12}
	}
	if cmd.ToCA != "" {
		authorities, err := os.ReadFile(cmd.ToCA)
		if err != nil {
			return nil, fmt.Errorf("--to-ca: %w", err)
		}
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(authorities) {
			return nil, fmt.Errorf("--to-ca: %s holds no PEM certificate", cmd.ToCA)
		}
	}
	if cmd.ToCert != "" {
		if _, err := tls.LoadX509KeyPair(cmd.ToCert, cmd.ToKey); err != nil {
			return nil, fmt.Errorf("--to-cert: %w", err)
		}
		// Each handshake reads them again, so they can be renewed.
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			pair, err := tls.LoadX509KeyPair(cmd.ToCert, cmd.ToKey)
			return &pair, err
		}
	}
	return config, nil
}
