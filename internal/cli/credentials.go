package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/enrol"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/safe"
)

// credentialJSON describes a token, or the file that holds a credential.
type credentialJSON struct {
	Name    string     `json:"name"`
	Role    trust.Role `json:"role"`
	Expires time.Time  `json:"expires"`
	Token   string     `json:"token,omitzero"`
	File    string     `json:"file,omitzero"`
}

type revokedJSON struct {
	Name  string `json:"name"`
	Times uint64 `json:"times"`
}

func newTokenCommand() *cobra.Command {
	var c console
	var role string
	lifetime := time.Hour
	command := &cobra.Command{
		Use:   "token NAME [--role ROLE]",
		Short: "Print a token with which a node or a user joins",
		Long: `Print a token that 'quarry join' exchanges for a credential under NAME.

It works once, for that name and role, until it expires. Until then, keep it secret.

A builder's NAME that ends in * stands for a group. Its token works any number of times,
for names that start with the rest. Revoking that NAME shuts out all who joined with it.`,
		Example: `  quarry cluster token big-1 | ssh big-1 quarry join - --platform big
  quarry cluster token ada --role user --expires 24h
  quarry cluster token 'spot-*' --expires 8760h`,
		Args: exactly("NAME"),
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, args []string) error {
			identity := trust.Identity{Name: args[0], Role: trust.Role(role)}
			text, err := farm.Invite(ctx, identity, lifetime)
			if err != nil {
				return err
			}
			token, err := enrol.ParseToken(text)
			if err != nil {
				return err
			}
			if c.json {
				c.printJSON(credentialJSON{Name: identity.Name, Role: identity.Role, Expires: token.Credential.Validity().Expires, Token: text})
			} else {
				c.printRow(text)
			}
			return nil
		}),
	}
	c.addFlag(command)
	command.Flags().StringVar(&role, "role", string(trust.RoleBuilder),
		"the holder's `role`: builder, cache, scheduler, gateway, viewer, user, ci or admin")
	command.Flags().Var((*durationValue)(&lifetime), "expires", "how long the token works: up to 720h, or 8760h for a group")
	return command
}

func newRevokeCommand(dir *string) *cobra.Command {
	var c console
	command := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Shut out a user or a node",
		Long: `Void every credential and token that has been issued under NAME, in any role. Within
seconds, every node refuses them and closes their connections. Accepted builds go on.

A scheduler or cache node must be removed first. A later token for NAME works.`,
		Example: "  quarry cluster revoke ada",
		Args:    exactly("NAME"),
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, args []string) error {
			revoked, unheardOf, err := farm.Revoke(ctx, args[0])
			if err != nil {
				return err
			}
			if unheardOf {
				c.notef("The cluster knows of no user or node %q, so check the spelling. It is revoked anyway.", args[0])
			}
			if c.json {
				c.printJSON(revokedJSON{args[0], revoked.Times(args[0])})
			} else {
				c.printRow("Every credential issued so far to " + args[0] + " is revoked.")
			}
			return noteInDefinition(*dir, farm, revoked)
		}),
	}
	c.addFlag(command)
	return command
}

func newRevokedCommand(dir *string) *cobra.Command {
	var c console
	command := &cobra.Command{
		Use:     "revoked",
		Short:   "List the names that have been revoked",
		Example: "  quarry cluster revoked --json",
		Args:    exactly(),
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, _ []string) error {
			revoked, err := farm.Revocations(ctx)
			if err != nil {
				return err
			}
			for _, name := range slices.Sorted(maps.Keys(revoked)) {
				if c.json {
					c.printJSON(revokedJSON{name, revoked.Times(name)})
				} else {
					c.printRow(name, count(int64(revoked.Times(name)), "time"))
				}
			}
			return noteInDefinition(*dir, farm, revoked)
		}),
	}
	c.addFlag(command)
	return command
}

// noteInDefinition tells the cluster's definition of revocations, if it is in dir or beside
// the client's file, so that what it issues under those names from now on works.
func noteInDefinition(dir string, farm *client.Client, revoked trust.Revocations) error {
	for _, dir := range []string{dir, filepath.Dir(os.Getenv(configVariable))} {
		path := filepath.Join(dir, cluster.AuthorityFile)
		definition, err := cluster.LoadDefinition(path)
		if err != nil || definition.Authority.Certificate != farm.Credential().Authority {
			continue
		}
		if _, changed := definition.Revoked.Merged(revoked); changed {
			return cluster.NoteRevocations(path, definition.Authority.Certificate, revoked)
		}
	}
	return nil
}

func newRenewCommand() *cobra.Command {
	var c console
	command := &cobra.Command{
		Use:   "renew",
		Short: "Renew your credential now",
		Long: `Put a new key and certificate in the file that QUARRY_CONFIG names.

Every command does this by itself once a third of the credential's life has passed, also while it runs.`,
		Example: "  quarry renew",
		Args:    exactly(),
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, _ []string) error {
			path := os.Getenv(configVariable)
			validity, err := farm.Renew(ctx, path)
			if err != nil {
				return err
			}
			if holder := farm.Credential().Identity(); c.json {
				c.printJSON(credentialJSON{Name: holder.Name, Role: holder.Role, Expires: validity.Expires, File: path})
			} else {
				c.printRow("The credential of " + holder.Name + " now lasts until " + validity.Expires.Format(time.RFC3339) + ".")
			}
			return nil
		}),
	}
	c.addFlag(command)
	return command
}

// keepRenewed renews a credential beside a command's own work. The command calls finish when that is done.
// A failure is no error of the command's, and is mentioned only in the last third of the life of the file's credential.
func keepRenewed(stderr io.Writer, farm *client.Client, path string) (finish func()) {
	stop := farm.KeepRenewed(path)
	return func() {
		err := stop()
		if err == nil {
			return
		}
		config, unread := cluster.LoadClientConfig(path)
		if unread != nil {
			return
		}
		if validity := config.Credential.Validity(); time.Now().Before(validity.Expires) && time.Until(validity.Expires) < validity.Lifetime()/3 {
			_, _ = fmt.Fprintln(stderr, safe.Text(fmt.Sprintf("quarry: your credential expires at %s, and was not renewed: %v", validity.Expires.Format(time.RFC3339), err)))
		}
	}
}
