package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"encoding/pem"
	"errors"
	"os"
	"slices"

	"github.com/secure-systems-lab/go-securesystemslib/dsse"
	"github.com/secure-systems-lab/go-securesystemslib/signerverifier"
	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
)

// maxSubjects is the most that Sigstore's verifiers take in one statement.
const maxSubjects = 1024

func newAttestCommand() *cobra.Command {
	var c console
	var keyFile string
	var bundled bool
	var signer *dsse.EnvelopeSigner
	command := &cobra.Command{
		Use:   "attest ID --key FILE",
		Short: "Print a signed statement of a build's sources, images, builders and outputs",
		Long: `Print the SLSA provenance of a build that has succeeded: an in-toto statement in a DSSE envelope.
A build with over 1,024 output files gets several statements, one a line.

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
			for statement.Subject = range slices.Chunk(statement.Subject, maxSubjects) {
				payload, err := json.Marshal(statement)
				if err != nil {
					return err
				}
				envelope, err := signer.SignPayload(ctx, "application/vnd.in-toto+json", payload)
				if err != nil {
					return err
				}
				if bundled {
					c.printJSON(bundleOf(envelope))
				} else {
					c.printJSON(envelope)
				}
			}
			return nil
		}),
	}
	c.addFlag(command)
	command.Flags().StringVar(&keyFile, "key", "", "sign with the ECDSA private key in `FILE`")
	// Gives the form that cosign asks for. Off, since other verifiers, and scripts for earlier releases, read the bare
	// envelope. Turn it on for cosign. See journal/attest.md.
	command.Flags().BoolVar(&bundled, "bundle", false, "put each envelope in a Sigstore bundle, for cosign")
	return command
}

// bundleOf returns a Sigstore bundle whose verifier must be given the public key.
func bundleOf(envelope *dsse.Envelope) any {
	hint := envelope.Signatures[0].KeyID
	envelope.Signatures[0].KeyID = "" // cosign derives a key's id in another way, and passes over a signature with ours
	return map[string]any{
		"mediaType":            "application/vnd.dev.sigstore.bundle.v0.3+json",
		"verificationMaterial": map[string]any{"publicKey": map[string]string{"hint": hint}},
		"dsseEnvelope":         envelope,
	}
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
