package cli

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
)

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
			return withClient(func(farm *client.Client) error {
				pass, err := farm.GatewayPass(command.Context())
				if err != nil {
					return orInterrupted(command.Context(), err)
				}
				lines, err := bazelrc(pass, cmp.Or(dir, os.Getenv(configVariable)+".bazel"))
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

// bazelrc writes a pass into dir, and returns the lines that use it.
func bazelrc(pass *client.GatewayPass, dir string) (string, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	var lines strings.Builder
	flag := func(name, value string) { fmt.Fprintf(&lines, "build --%s=%s\n", name, bazelrcQuoting.Replace(value)) }
	flag("remote_executor", "grpcs://"+pass.Gateways[crc32.ChecksumIEEE(pass.Key)%uint32(len(pass.Gateways))])
	for _, file := range []struct {
		flag, name string
		text       []byte
	}{
		{"tls_certificate", "authority.pem", pass.Authority},
		{"tls_client_certificate", "certificate.pem", pass.Certificate},
		{"tls_client_key", "key.pem", pass.Key},
	} {
		path := filepath.Join(dir, file.name)
		if err := cmp.Or(os.MkdirAll(dir, 0o700), renameio.WriteFile(path, file.text, 0o600)); err != nil {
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

var bazelrcQuoting = strings.NewReplacer(`\`, `\\`, " ", `\ `, "\t", "\\\t", `"`, `\"`, `'`, `\'`, "#", `\#`)
