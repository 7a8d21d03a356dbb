package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/enrol"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

const (
	maxTokenBytes = 64 << 10
	trialBytes    = 32 << 10 // more than a node's file takes
)

type joinOptions struct {
	path, name, address, platform, zone string
	slots                               uint16
	replace                             bool
}

func newJoinCommand() *cobra.Command {
	var c console
	var options joinOptions
	command := &cobra.Command{
		Use:   "join TOKEN [-o FILE]",
		Short: "Exchange a token for this machine's or user's file",
		Long: `Make a key, have the cluster sign it, and write the file of a node or of a user.
The key never leaves this machine. An admin prints a token with 'quarry cluster token'.

With - for TOKEN it is read from standard input, where other users cannot see it.`,
		Example: `  quarry join - -o /var/lib/quarry/builder.json < token
  quarry join - --address c4:7401 < token    # a new cache node or scheduler`,
		Args: exactly("TOKEN"),
		RunE: c.run(func(command *cobra.Command, args []string) error {
			token, err := readToken(command.InOrStdin(), args[0])
			if err != nil {
				return usageErrorf("%w", err)
			}
			holder, err := options.holder(token)
			if err == nil {
				err = options.prepare(holder)
			}
			if err != nil {
				return usageErrorf("%w", err)
			}
			as := cluster.Member{Name: holder.Name, Address: options.address, Zone: options.zone}
			admission, err := client.Join(command.Context(), token, as)
			if err != nil {
				return orInterrupted(command.Context(), err)
			}
			next, kept, err := options.write(holder, admission)
			if err != nil {
				return err
			}
			if c.json {
				c.printJSON(credentialJSON{Name: holder.Name, Role: holder.Role, Expires: admission.Client().Credential.Validity().Expires, File: options.path})
			} else {
				c.printRow(options.path)
			}
			if kept != "" {
				c.notef("%sIf the nodes have moved, edit the file.", kept)
			}
			if !c.json {
				c.notef("Joined as %s. %s", holder, next)
			}
			return nil
		}),
	}
	c.addFlag(command)
	flags := command.Flags()
	flags.StringVarP(&options.path, "output", "o", "", "the `file` to write (default: NAME.json for a node, client.json for a user)")
	// Keeps a file's settings under a new credential. Off, so that a mistyped path loses no credential. Turn it on
	// when one has expired. Unmeasured; no journal entry.
	flags.BoolVar(&options.replace, "replace", false, "put the credential in a file that exists, and keep its settings")
	flags.StringVar(&options.name, "name", "", "the builder's `name`, with a group's token (default: a random one)")
	flags.StringVar(&options.address, "address", "", "the `HOST:PORT` at which the others reach a new scheduler or cache node")
	flags.StringVar(&options.platform, "platform", "", "a builder's `platform` (default \""+cluster.DefaultPlatform+"\")")
	addZoneFlag(command, &options.zone)
	flags.Uint16Var(&options.slots, "slots", 0, "a builder's `number` of steps at once (default: its cores)")
	return command
}

func readToken(stdin io.Reader, text string) (*enrol.Token, error) {
	if text == "-" {
		data, err := io.ReadAll(io.LimitReader(stdin, maxTokenBytes))
		if err != nil {
			return nil, err
		}
		text = string(data)
	}
	return enrol.ParseToken(text)
}

// holder returns whom this machine joins as.
func (o *joinOptions) holder(token *enrol.Token) (trust.Identity, error) {
	holder := token.Identity()
	if group := holder.AsGroup(); group != "" {
		holder.Name = cmp.Or(o.name, group.NewName())
		return holder, group.Admits(holder.Name)
	}
	if o.name != "" && o.name != holder.Name {
		return holder, fmt.Errorf("--name is for a group's token, and this one is for %s", holder)
	}
	return holder, nil
}

// prepare finds all that could go wrong on this machine, before the token is spent.
func (o *joinOptions) prepare(holder trust.Identity) error {
	switch {
	case holder.Role == trust.RoleGateway && (o.address != "" || !o.replace) &&
		cluster.CheckGatewayAddress(o.address) != nil:
		return fmt.Errorf("give --address HOST:PORT, at which users reach %s", holder)
	case o.address != "" && !holder.Role.Serves() && holder.Role != trust.RoleGateway:
		return fmt.Errorf("--address is for a scheduler, cache node or gateway, and the token is for %s", holder)
	case (o.platform != "" || o.slots != 0) && holder.Role != trust.RoleBuilder:
		return fmt.Errorf("--platform and --slots are for a builder, and the token is for %s", holder)
	case o.zone != "" && !holder.Role.IsNode():
		return fmt.Errorf("--zone is for a node, and the token is for %s", holder)
	case o.slots > cluster.MaxSlots:
		return fmt.Errorf("--slots may be %d at most", cluster.MaxSlots)
	}
	if o.path == "" {
		if o.path = cluster.ClientFile; holder.Role.IsNode() {
			o.path = holder.Name + ".json"
		}
	}
	if o.replace {
		if err := o.checkReplaceable(holder); err != nil {
			return err
		}
	} else if _, err := os.Lstat(o.path); err == nil {
		return fmt.Errorf("%s already exists: give --replace, or another file with -o", o.path)
	}
	dir := filepath.Dir(o.path)
	if err := cmp.Or(os.MkdirAll(dir, 0o700), tryWriting(dir)); err != nil {
		return fmt.Errorf("cannot write in %s: %w", dir, err)
	}
	return nil
}

// tryWriting finds a full disk or a quota too, which a look at the permissions would not.
func tryWriting(dir string) error {
	file, err := os.CreateTemp(dir, ".quarry-join-")
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, trialBytes))
	return errors.Join(cmp.Or(err, file.Sync()), file.Close(), os.Remove(file.Name()))
}

func (o *joinOptions) checkReplaceable(holder trust.Identity) error {
	if !holder.Role.IsNode() {
		_, err := cluster.ReadFile[cluster.ClientConfig](o.path)
		return err
	}
	old, err := cluster.ReadFile[cluster.NodeConfig](o.path)
	if err == nil && (trust.Identity{Name: old.Name, Role: old.Role}) != holder {
		return fmt.Errorf("%s is the file of %s %q, and the token is for %s", o.path, old.Role, old.Name, holder)
	}
	return err
}

// write stores the file, and says what to do with it, and which of its addresses differ from the cluster's.
func (o *joinOptions) write(holder trust.Identity, admission *enrol.Admission) (next, kept string, err error) {
	if !holder.Role.IsNode() {
		config := admission.Client()
		if o.replace {
			issued := config
			if config, err = cluster.ReadFile[cluster.ClientConfig](o.path); err != nil {
				return "", "", err
			}
			if config.Credential.Authority == issued.Credential.Authority {
				kept = o.keepAddresses(holder, config.Members, issued.Members)
			}
			if err := enrol.RememberKeys(o.path, config.Credential); err != nil {
				return "", "", err
			}
			config.Version, config.Members, config.Credential = issued.Version, issued.Members, issued.Credential
		}
		return "Set " + configVariable + " to that file.", kept, o.store(config)
	}
	config := admission.Node()
	if o.replace {
		issued := config
		if config, err = cluster.ReadFile[cluster.NodeConfig](o.path); err != nil {
			return "", "", err
		}
		if config.Credential.Authority == issued.Credential.Authority {
			kept = o.keepAddresses(holder, config.Members, issued.Members)
		}
		config.SetMembers(issued.Members)
		config.Credential, config.LeaseKey, config.Authority = issued.Credential, issued.LeaseKey, issued.Authority
	}
	config.Platform, config.Slots = cmp.Or(o.platform, config.Platform), cmp.Or(int(o.slots), config.Slots)
	config.Zone = cmp.Or(o.zone, config.Zone)
	if holder.Role == trust.RoleGateway && o.address != "" {
		config.ServeAt(o.address)
	}
	next = "Start it with 'quarry node' on that file."
	if holder.Role == trust.RoleCache && o.address != "" {
		arguments := holder.Name + " " + o.address
		if o.zone != "" {
			arguments += " --zone " + o.zone
		}
		next += fmt.Sprintf(" Then an admin runs 'quarry cluster add-cache --joined %s'.", arguments)
	}
	return next, kept, o.store(config)
}

func (o *joinOptions) store(config any) error {
	if o.replace {
		return cluster.WriteFile(o.path, config)
	}
	return cluster.CreateFile(o.path, config)
}

// keepAddresses gives the issued members the addresses that they have in the old file, and says which differ.
func (o *joinOptions) keepAddresses(holder trust.Identity, old, issued cluster.Members) (kept string) {
	for _, role := range []trust.Role{trust.RoleScheduler, trust.RoleCache} {
		for _, known := range old.Of(role) {
			moves := o.address != "" && holder == trust.Identity{Name: known.Name, Role: role}
			if member := issued.Find(role, known.Name); member != nil && member.Address != known.Address && !moves {
				kept += fmt.Sprintf("The file keeps %s for %s, which the cluster lists at %s. ", known.Address, known.Name, member.Address)
				member.Address = known.Address
			}
		}
	}
	return kept
}
