package cluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// A Permit lets schedulers whose disks are all in doubt elect a leader. An admin's command gives it to them.
type Permit string

// The permits.
const (
	NoPermit Permit = ""
	// PermitFound is for a new cluster, whose disks are empty, restored, or another cluster's.
	PermitFound Permit = "found"
	// PermitRekey is for a cluster's new key. It takes over a ledger, and never begins an empty one.
	PermitRekey Permit = "rekey"
	// PermitMove is for disks that were all copied together.
	PermitMove Permit = "move"
)

// TakesOver reports whether the permit lets a ledger of another key go on.
func (p Permit) TakesOver() bool { return p == PermitFound || p == PermitRekey }

// PermitFile is in a cluster's directory until the cluster is founded. No node has a copy, so it can be used only once.
const PermitFile = "permit.json"

// A FoundingPermit is what that file holds.
type FoundingPermit struct {
	Version int `json:"version"`
	// Authority is the certificate of the cluster that may be founded.
	Authority string `json:"authority"`
	// Identity is of the file itself, if no copy of it may found the cluster.
	Identity string `json:"identity,omitempty"`
	// Kind is PermitFound if it is absent.
	Kind Permit `json:"kind,omitempty"`
}

// ErrCopiedPermit means that the original may have been spent.
var ErrCopiedPermit = errors.New("it is a copy, so it founds nothing: if the cluster has never run, use the directory that 'quarry cluster init' wrote, " +
	"or start all nodes and run 'quarry cluster overrule --force'")

// permitLife bounds what an image of the operator's disk, which no check can tell from the original, can cost.
const permitLife = 7 * 24 * time.Hour

// ErrOldPermit means that the permit may have come back with an image of a disk.
var ErrOldPermit = errors.New("it is over a week old, so it founds nothing: if the cluster has never run, " +
	"start all nodes and run 'quarry cluster overrule --force'")

// Pin writes the permit over its file in place, in a form that no copy can use.
func (p *FoundingPermit) Pin(path string) error {
	p.Identity = Identify(path)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_TRUNC, 0)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(p), file.Sync(), file.Close())
}

// FoundingPermit returns the permit of a new cluster.
func (d *Definition) FoundingPermit() *FoundingPermit {
	return &FoundingPermit{Version: Version, Authority: d.Authority.Certificate}
}

// HeldPermit returns the permit that a directory has for the cluster of an authority.
func HeldPermit(dir, authority string) (Permit, error) {
	path := filepath.Join(dir, PermitFile)
	permit, err := ReadFile[FoundingPermit](path)
	if errors.Is(err, fs.ErrNotExist) {
		return NoPermit, nil
	}
	if err != nil || permit.Authority != authority {
		return NoPermit, err
	}
	if permit.Identity != "" && permit.Identity != Identify(path) {
		return NoPermit, ErrCopiedPermit
	}
	if info, err := os.Stat(path); permit.Identity != "" && err == nil && time.Since(info.ModTime()) > permitLife {
		return NoPermit, ErrOldPermit
	}
	return cmp.Or(permit.Kind, PermitFound), nil
}

// SpendPermit removes a directory's permit for good. It succeeds for one caller, and gives any other fs.ErrNotExist.
func SpendPermit(dir string) error {
	handle, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer handle.Close()
	path := filepath.Join(dir, PermitFile)
	file, unwritable := os.OpenFile(path, os.O_WRONLY, 0)
	if unwritable == nil {
		defer file.Close()
	}
	if err := os.Remove(path); err != nil {
		return err
	}
	var stat syscall.Stat_t
	if unwritable == nil && syscall.Fstat(int(file.Fd()), &stat) == nil && stat.Nlink > 0 { // a copy made of hard links holds this very file
		if err := errors.Join(file.Truncate(0), json.NewEncoder(file).Encode(FoundingPermit{Version: Version}), file.Sync()); err != nil {
			return err
		}
	}
	return handle.Sync()
}
