package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"log"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/dashboard"
	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// usableSecret is one that nobody guesses, and that a header carries unchanged.
var usableSecret = lazy.Regexp(`^[!-~]{24,1000}$`)

type urlJSON struct {
	URL string `json:"url"`
}

type dashboardCommand struct {
	console
	listen, url                                        string
	secretFile, proxyCertificate, certificate, keyFile string
}

func newDashboardCommand() *cobra.Command {
	var d dashboardCommand
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Show builds, the queue and the nodes in a browser",
		Long: `Serve a dashboard on this machine, with your credential, until SIGTERM or Ctrl-C.

It prints the address to open. That holds a secret: whoever has it, and can reach this
machine's loopback, can read every build and log. The dashboard changes nothing.

With --url it serves the whole company, behind a proxy that signs people on, and answers nobody
else. That takes a credential of the role viewer. The proxy proves itself by a secret in the
header ` + dashboard.SecretHeader + `, or by a client certificate.`,
		Example: `  quarry dashboard
  ssh -L 7480:127.0.0.1:7480 HOST quarry dashboard --listen 127.0.0.1:7480
  quarry dashboard --listen :7480 --url https://quarry.example.com/ --proxy-secret secret.txt`,
		Args: exactly(),
		RunE: d.console.run(d.run),
	}
	d.addFlag(command)
	flags := command.Flags()
	flags.StringVar(&d.listen, "listen", "127.0.0.1:0", "an `address`, on loopback unless --url is given; port 0 is any free one")
	flags.StringVar(&d.url, "url", "", "serve the company, at this `URL` of its sign-on proxy")
	flags.StringVar(&d.secretFile, "proxy-secret", "", "the proxy sends the secret in `FILE`")
	flags.StringVar(&d.proxyCertificate, "proxy-cert", "", "the proxy shows the certificate in `FILE`, or one that it has signed")
	flags.StringVar(&d.certificate, "tls-cert", "", "speak TLS to the proxy, with the certificate in `FILE`")
	flags.StringVar(&d.keyFile, "tls-key", "", "the `FILE` with that certificate's key")
	command.MarkFlagsMutuallyExclusive("proxy-secret", "proxy-cert")
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	return command
}

func (d *dashboardCommand) run(command *cobra.Command, _ []string) error {
	audience, err := d.audience()
	if err != nil {
		return err
	}
	secured, err := d.tlsConfig()
	if err != nil {
		return err
	}
	return withClient(d.stderr, func(farm *client.Client) error {
		if holder := farm.Credential().Identity(); d.url != "" && holder.Role != trust.RoleViewer {
			return usageErrorf("--url takes a credential that can only read, and not that of %s. "+
				"Join with a token from 'quarry cluster token dashboard --role viewer'", holder)
		}
		listener, err := net.Listen("tcp", d.listen)
		if err != nil {
			return usageErrorf("--listen: %w", err)
		}
		defer listener.Close()
		if secured != nil {
			listener = tls.NewListener(listener, secured)
		}
		return d.serve(command.Context(), farm, dashboard.New(farm, audience), listener)
	})
}

func (d *dashboardCommand) audience() (none dashboard.Audience, _ error) {
	switch {
	case d.url == "" && d.secretFile+d.proxyCertificate+d.certificate != "":
		return none, usageErrorf("the flags for a proxy go only with --url")
	case d.url == "" && !dashboard.IsLoopback(d.listen):
		return none, usageErrorf("--listen: %q is not a loopback address such as 127.0.0.1:7480; "+
			"reach it from elsewhere through ssh -L, or serve a sign-on proxy with --url", d.listen)
	case d.url == "":
		return dashboard.ThisMachine(), nil
	case d.secretFile == "" && d.proxyCertificate == "":
		return none, usageErrorf("--url takes --proxy-secret or --proxy-cert, by which the proxy proves itself")
	case d.proxyCertificate != "" && d.certificate == "":
		return none, usageErrorf("--proxy-cert takes --tls-cert and --tls-key")
	}
	address, err := cluster.ParseDashboard(d.url)
	if err != nil {
		return none, usageErrorf("--url: %w", err)
	} else if d.url = address.String(); d.secretFile == "" {
		return dashboard.Proxy(address, ""), nil
	}
	text, err := os.ReadFile(d.secretFile)
	secret := strings.TrimSpace(strings.TrimPrefix(string(text), "\ufeff"))
	if err != nil {
		return none, usageErrorf("--proxy-secret: %w", err)
	} else if !usableSecret().MatchString(secret) {
		return none, usageErrorf("--proxy-secret: %s must hold one word of 24 to 1,000 ASCII characters, "+
			"as 'openssl rand -hex 32' prints", d.secretFile)
	}
	return dashboard.Proxy(address, secret), nil
}

// tlsConfig returns nil for plain HTTP.
func (d *dashboardCommand) tlsConfig() (*tls.Config, error) {
	if d.certificate == "" {
		return nil, nil
	}
	own, err := tls.LoadX509KeyPair(d.certificate, d.keyFile)
	if err != nil {
		return nil, usageErrorf("--tls-cert and --tls-key: %w", err)
	}
	config := &tls.Config{Certificates: []tls.Certificate{own}, MinVersion: tls.VersionTLS12}
	if d.proxyCertificate == "" {
		return config, nil
	}
	config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, x509.NewCertPool()
	if text, err := os.ReadFile(d.proxyCertificate); err != nil {
		return nil, usageErrorf("--proxy-cert: %w", err)
	} else if !config.ClientCAs.AppendCertsFromPEM([]byte(strings.TrimPrefix(string(text), "\ufeff"))) {
		return nil, usageErrorf("--proxy-cert: %s holds no certificate in PEM", d.proxyCertificate)
	}
	return config, nil
}

func (d *dashboardCommand) serve(
	ctx context.Context, farm *client.Client, board *dashboard.Dashboard, listener net.Listener,
) error {
	if _, err := farm.Status(ctx); err != nil {
		return orInterrupted(ctx, err)
	}
	if d.url != "" {
		d.notef("Listening for the proxy on %s.", listener.Addr())
	}
	if url := cmp.Or(d.url, "http://"+listener.Addr().String()+board.Root()); d.json {
		d.printJSON(urlJSON{url})
	} else {
		d.printRow(url)
	}
	if err := d.flush(); err != nil {
		return err
	}
	server := &http.Server{
		Handler: board, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute, ErrorLog: log.New(d.stderr, "", 0),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}
