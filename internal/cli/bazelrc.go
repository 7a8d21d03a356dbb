package cli

import (
	"cmp"
	"context"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
)

const bazelDirEnding, bazelKeyFile = ".bazel", "key.pem"

func newBazelrcCommand() *cobra.Command {
	var dir string
	command := &cobra.Command{
		Use:   "bazelrc",
		Short: "Print the flags with which Bazel uses the cluster",
		Long: `Print the lines of a .bazelrc with which Bazel builds on the cluster as you.

They name a key and two certificates, which this command writes. Those expire with the
credential that you have now: then run it again.`,
		Example: `  quarry bazelrc > user.bazelrc
  bazel --bazelrc=user.bazelrc test //...`,
		Args: exactly(),
		RunE: func(command *cobra.Command, _ []string) error {
			return withClient(notesOf(command), func(farm *client.Client) error {
				pass, err := farm.SiteGatewayPass(command.Context())
				if err != nil {
					return orInterrupted(command.Context(), err)
				}
				lines, err := bazelrc(command.Context(), pass, dir)
				if err == nil {
					_, err = fmt.Fprint(command.OutOrStdout(), lines)
				}
				return err
			})
		},
	}
	command.Flags().StringVar(&dir, "dir", "", "the `directory` for those files (default $"+configVariable+".bazel)")
	return command
}

// bazelrc writes a pass into dir, or else the default one, and returns the lines that use it.
func bazelrc(ctx context.Context, pass *client.GatewayPass, dir string) (string, error) {
	isOwn := dir == ""
	dir, err := filepath.Abs(cmp.Or(dir, os.Getenv(configVariable)+bazelDirEnding))
	if err != nil {
		return "", err
	}
	lock, err := awaitTurnIn(dir)
	if err != nil {
		return "", usageErrorf("%w: give another --dir", err)
	}
	defer lock.Close()
	var lines strings.Builder
	flag := func(name, value string) { fmt.Fprintf(&lines, "build --%s=%s\n", name, bazelrcQuoting.Replace(value)) }
	flag("remote_executor", "grpcs://"+chooseGateway(pass))
	// The authority is written last, so that it marks only a directory whose three files are all of a pass.
	hasPass := isGatewayAuthority(filepath.Join(dir, "authority.pem"))
	kind := client.FileKind{Flag: "bazelrc", Mode: 0o600, Recognise: func(io.Reader) bool { return hasPass || isOwn }}
	for _, file := range []struct {
		flag, name string
		text       []byte
	}{
		{"tls_client_key", bazelKeyFile, pass.Key},
		{"tls_client_certificate", "certificate.pem", pass.Certificate},
		{"tls_certificate", "authority.pem", pass.Authority},
	} {
		path := filepath.Join(dir, file.name)
		if err := new(client.Disk).WriteFile(ctx, kind, path, file.text); err != nil {
			return "", usageErrorf("%w: give another --dir", err)
		}
		flag(file.flag, path)
	}
	flag("remote_upload_local_results", "false")
	// Bazel's timeout is for a whole transfer, however well that moves. Pings find a dead gateway in its place.
	flag("remote_timeout", "7d")
	flag("grpc_keepalive_time", "60s")
	flag("grpc_keepalive_timeout", "540s")
	flag("jobs", "200")
	return lines.String(), nil
}

// chooseGateway spreads over the gateways those users whose office has none.
func chooseGateway(pass *client.GatewayPass) string {
	if slices.Contains(pass.Gateways, pass.Site) {
		return pass.Site
	}
	return pass.Gateways[crc32.ChecksumIEEE(pass.Key)%uint32(len(pass.Gateways))]
}

func isGatewayAuthority(path string) bool {
	text, _ := os.ReadFile(path)
	block, _ := pem.Decode(text)
	if block == nil {
		return false
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	return err == nil && strings.HasSuffix(certificate.Subject.CommonName, " for gateways")
}

var bazelrcQuoting = strings.NewReplacer(`\`, `\\`, " ", `\ `, "\t", "\\\t", `"`, `\"`, `'`, `\'`, "#", `\#`)

// awaitTurnIn makes a directory, and keeps other commands from writing a pass there until the result is closed.
func awaitTurnIn(dir string) (io.Closer, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := os.Open(dir)
	if err == nil {
		_ = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX) // without locks, the later command is refused
	}
	return lock, err
}
