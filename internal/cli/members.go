//go:build linux && !portable

package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

type membersJSON struct {
	Revision uint64       `json:"revision"`
	Members  []memberJSON `json:"members"`
	Retired  []string     `json:"retired"`
}

type memberJSON struct {
	Name    string     `json:"name"`
	Role    trust.Role `json:"role"`
	Address string     `json:"address"`
	State   string     `json:"state"`
	Witness bool       `json:"witness"`
	Zone    string     `json:"zone,omitzero"`
}

type updatedJSON struct {
	Revision uint64   `json:"revision"`
	Updated  []string `json:"updated"`
}

func toMembersJSON(members cluster.Members) membersJSON {
	members = members.Explicit()
	list := membersJSON{Revision: members.Revision, Retired: append([]string{}, members.Retired...)}
	for _, role := range []trust.Role{trust.RoleScheduler, trust.RoleCache} {
		for _, m := range members.Of(role) {
			list.Members = append(list.Members, memberJSON{
				m.Name, role, m.Address, cmp.Or(string(m.State), "active"), slices.Contains(members.Witnesses, m.Name), m.Zone,
			})
		}
	}
	return list
}

func newMembersCommand() *cobra.Command {
	var c console
	command := &cobra.Command{
		Use:     "members",
		Short:   "List a running cluster's schedulers and cache nodes",
		Example: "  quarry cluster members",
		Args:    exactly(),
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, _ []string) error {
			members, err := farm.Members(ctx)
			if err != nil {
				return err
			}
			list := toMembersJSON(members)
			if c.json {
				c.printJSON(list)
				return nil
			}
			c.printRow(fmt.Sprintf("Revision %d.", list.Revision))
			c.printRow("NODE", "ROLE", "ADDRESS", "STATE")
			for _, member := range list.Members {
				if member.Witness {
					member.State += ", witness"
				}
				if member.Zone != "" {
					member.State += ", in " + member.Zone
				}
				c.printRow(member.Name, string(member.Role), member.Address, member.State)
			}
			return nil
		}),
	}
	c.addFlag(command)
	return command
}

func newUpdateFilesCommand(dir *string) *cobra.Command {
	var c console
	command := &cobra.Command{
		Use:   "update-files [--dir D] [FILE...]",
		Short: "Write the cluster's present members into configuration files",
		Long: `Write the cluster's present members into the files of nodes and users, and print those that changed.
Without FILE, that is QUARRY_CONFIG, and every file in D if D is the cluster's directory.

A file works for as long as one of the schedulers in it does. Running nodes need no restart.`,
		Example: `  quarry cluster update-files
  quarry cluster update-files /etc/quarry/node.json`,
		RunE: c.runWithClient(func(ctx context.Context, farm *client.Client, paths []string) error {
			members, err := farm.Members(ctx)
			if err != nil {
				return err
			}
			if len(paths) == 0 {
				if checkDirectory(*dir) == nil {
					paths, err = cluster.Files(*dir)
				}
				paths = append(paths, os.Getenv(configVariable))
			}
			updated, failures := updateFiles(paths, members)
			if c.json {
				c.printJSON(updatedJSON{members.Revision, updated})
			} else {
				for _, path := range updated {
					c.printRow(path)
				}
			}
			if err = errors.Join(err, failures); err != nil {
				return usageErrorf("%w", err)
			}
			return nil
		}),
	}
	c.addFlag(command)
	return command
}

// updateFiles goes on after a file that it cannot update.
func updateFiles(paths []string, members cluster.Members) (updated []string, failures error) {
	updated = []string{}
	authority, err := ownAuthority()
	if err != nil {
		return updated, err
	}
	for _, path := range paths {
		if changed, err := cluster.UpdateFile(path, authority, members); err != nil {
			failures = errors.Join(failures, err)
		} else if changed {
			updated = append(updated, path)
		}
	}
	return updated, failures
}
