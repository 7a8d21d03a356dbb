package faults

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Reconfigure starts the nodes of a role again, with one setting changed.
func (c *Cluster) Reconfigure(role, setting string, value int64) error {
	for _, n := range c.withRole(role) {
		n.kill()
		if err := errors.Join(configure(n.Argv[len(n.Argv)-1], map[string]any{setting: value}), n.start()); err != nil {
			return err
		}
	}
	return nil
}

// configure changes settings in a node's file.
func configure(path string, changes map[string]any) error {
	text, err := os.ReadFile(path)
	var settings map[string]json.RawMessage
	if err := errors.Join(err, json.Unmarshal(text, &settings)); err != nil {
		return err
	}
	for setting, value := range changes {
		if settings[setting], err = json.Marshal(value); err != nil {
			return err
		}
	}
	if text, err = json.Marshal(settings); err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}

// Stored is the room that the node's files take on disk, in bytes. Those that vanish meanwhile are left out.
func (n *Node) Stored() (bytes int64) {
	const blockBytes = 512
	seen := map[uint64]bool{} // inodes
	_ = filepath.Walk(n.Dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			if stat := info.Sys().(*syscall.Stat_t); !seen[stat.Ino] {
				seen[stat.Ino], bytes = true, bytes+stat.Blocks*blockBytes
			}
		}
		return nil
	})
	return bytes
}
