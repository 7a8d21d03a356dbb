package cluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// A Permit lets schedulers whose disks are all in doubt elect a leader. An admin's command gives it to them.
type Permit string

// The permits.
const (
	NoPermit Permit = ""
	// PermitFound is for a new cluster, whose disks are empty, restored, or another cluster's.
	PermitFound Permit = "found"
	// PermitMove is for disks that were all copied together.
	PermitMove Permit = "move"
)

// PermitFile is in a cluster's directory until the cluster is founded. No node has a copy, so it can be used only once.
const PermitFile = "permit.json"

// A FoundingPermit is what that file holds.
type FoundingPermit struct {
	Version int `json:"version"`
	// Authority is the certificate of the cluster that may be founded.
	Authority string `json:"authority"`
}

// FoundingPermit returns the permit of a new cluster.
func (d *Definition) FoundingPermit() *FoundingPermit {
	return &FoundingPermit{Version: Version, Authority: d.Authority.Certificate}
}

// HoldsPermit reports whether a directory has the permit to found the cluster of an authority.
func HoldsPermit(dir, authority string) (bool, error) {
	permit, err := ReadFile[FoundingPermit](filepath.Join(dir, PermitFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil && permit.Authority == authority, err
}

// SpendPermit removes a directory's permit for good. It succeeds for one caller, and gives any other fs.ErrNotExist.
func SpendPermit(dir string) error {
	handle, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer handle.Close()
	if err := os.Remove(filepath.Join(dir, PermitFile)); err != nil {
		return err
	}
	return handle.Sync()
}
