package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// ErrOtherCluster reports a file whose authority is not the expected one.
var ErrOtherCluster = errors.New("it belongs to another cluster")

// Files returns the configuration files in a cluster's directory.
func Files(dir string) (paths []string, err error) {
	for _, pattern := range []string{AuthorityFile, ClientFile, "config/*.json", "users/*.json"} {
		found, err := fs.Glob(os.DirFS(dir), pattern)
		if err != nil {
			return nil, err
		}
		for _, path := range found {
			paths = append(paths, filepath.Join(dir, path))
		}
	}
	return paths, nil
}

// UpdateFile gives a node's, client's or definition's file a newer list of members, and reports whether it
// did. All else stays, as do the addresses that the file has. The file of a node that is not listed stays whole.
func UpdateFile(path, authority string, members Members) (updated bool, err error) {
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return false, err
	}
	fields, err := ReadFile[map[string]json.RawMessage](path)
	switch {
	case err != nil:
		return false, err
	case (*fields)["role"] != nil:
		return update(path, authority, members, func(c *NodeConfig) (string, *Members) {
			if c.Role.Serves() && members.Find(c.Role, c.Name) == nil {
				return c.Credential.Authority, nil
			}
			return c.Credential.Authority, &c.Members
		})
	case (*fields)["credential"] != nil:
		return update(path, authority, members, func(c *ClientConfig) (string, *Members) { return c.Credential.Authority, &c.Members })
	}
	return update(path, authority, members, func(c *Definition) (string, *Members) { return c.Authority.Certificate, &c.Members })
}

// NoteRevocations adds revocations to a definition's file. All else stays.
func NoteRevocations(path, authority string, revoked trust.Revocations) error {
	return EditFile(path, func(definition *Definition) error {
		if definition.Authority.Certificate != authority {
			return fmt.Errorf("%s: %w", path, ErrOtherCluster)
		}
		definition.Revoked, _ = definition.Revoked.Merged(revoked)
		return nil
	})
}

var errCurrent = errors.New("the file needs no change")

func update[T any](path, authority string, members Members, parts func(*T) (authority string, list *Members)) (bool, error) {
	err := EditFile(path, func(file *T) error {
		its, list := parts(file)
		switch {
		case its != authority:
			return fmt.Errorf("%s: %w", path, ErrOtherCluster)
		case list == nil || list.Revision >= members.Revision:
			return errCurrent
		}
		roster := NewRoster(*list)
		roster.Learn(members)
		*list = roster.Members()
		if node, ok := any(file).(*NodeConfig); ok {
			node.SetMembers(*list)
		}
		return nil
	})
	if errors.Is(err, errCurrent) {
		return false, nil
	}
	return err == nil, err
}

// ReadMembers returns the list of members in any file that has one: a definition, a configuration or a RosterFile.
func ReadMembers(path string) (members Members, err error) {
	fields, err := ReadFile[json.RawMessage](path)
	if err != nil {
		return members, err
	}
	if err = json.Unmarshal(*fields, &members); err == nil {
		err = members.validate()
	}
	if err != nil {
		return members, fmt.Errorf("%s: %w", path, err)
	}
	return members, nil
}
