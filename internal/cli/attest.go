package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"encoding/pem"
	"errors"
	"os"

	"github.com/secure-systems-lab/go-securesystemslib/dsse"
	"github.com/secure-systems-lab/go-securesystemslib/signerverifier"
	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
)

func newAttestCommand() *cobra.Command {
	var c console
	var keyFile string
	var signer *dsse.EnvelopeSigner
	command := &cobra.Command{
		Use:   "attest ID --key FILE",
		Short: "Print a signed statement of a build's sources, images, builders and outputs",
		Long: `Print the SLSA provenance of a build that has succeeded: an in-toto statement in a DSSE envelope.

It holds what the cluster has recorded. The signature is yours, and not the builders'.`,
		Example: `  quarry attest "$id" --key key.pem >provenance.json`,
		Args:    buildID,
		PreRunE: func(*cobra.Command, []string) (err error) {
			if keyFile == "" {
				return usageErrorf("--key FILE is missing")
			}
			if signer, err = loadSigner(keyFile); err != nil {
				return usageErrorf("--key takes an unencrypted ECDSA private key in PEM: %w", err)
			}
			return nil
		},
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, args []string) error {
			statement, err := farm.Provenance(ctx, args[0])
			if err != nil {
				return err
			}
			payload, err := json.Marshal(statement)
			if err != nil {
				return err
			}
			envelope, err := signer.SignPayload(ctx, "application/vnd.in-toto+json", payload)
			if err == nil {
				c.printJSON(envelope)
			}
			return err
		}),
	}
	c.addFlag(command)
	command.Flags().StringVar(&keyFile, "key", "", "sign with the ECDSA private key in `FILE`")
	return command
}

func loadSigner(file string) (*dsse.EnvelopeSigner, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	text = bytes.TrimPrefix(text, []byte("\ufeff"))
	// "openssl ecparam -genkey" writes the curve first.
	if first, rest := pem.Decode(text); first != nil && first.Type == "EC PARAMETERS" {
		text = rest
	}
	key, err := signerverifier.LoadKey(text)
	if err != nil {
		return nil, err
	} else if key.KeyType != signerverifier.ECDSAKeyType || key.KeyVal.Private == "" {
		return nil, errors.New("this is another kind of key")
	}
	signer, err := signerverifier.NewECDSASignerVerifierFromSSLibKey(key)
	if err != nil {
		return nil, err
	}
	return dsse.NewEnvelopeSigner(signer)
}
