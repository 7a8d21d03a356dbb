// Package provenance tells whether a data directory is the one that its node last wrote.
//
// It keeps one small file beside the data. A doubt that is written there outlasts restarts, and ends
// only with Trust. A directory without signs may still be old: package rejoin deals with that.
package provenance

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

// File is the record's name in its directory. It holds JSON, a new line, and a checksum in hex.
const File = "provenance"

// Version 2 added the permit.
const formatVersion = 2

// A Doubt is a sign that a node has forgotten something. It completes "its disk ...".
type Doubt string

// The doubts. They are part of the stored format.
const (
	None         Doubt = ""
	Empty        Doubt = "was empty"
	Damaged      Doubt = "was damaged"
	Copied       Doubt = "is a copy"
	RolledBack   Doubt = "is older than what this machine last wrote"
	Contradicted Doubt = "is older than what another scheduler saw of it"
	Restored     Doubt = "was restored from a backup"
	Foreign      Doubt = "was written under another cluster's credentials"
)

// A Machine knows things about a node's directory that a copy of it does not carry along.
type Machine interface {
	// Cluster names the cluster that the node belongs to.
	Cluster() string
	// Identify returns what differs between a file and any copy of it, or "" if it cannot tell.
	Identify(path string) string
	// Remember keeps the node's progress for as long as the machine is up.
	Remember(Bookmark)
	Recall() Bookmark
}

// A Bookmark says how far a disk has come. It can show that a disk is old, but never that it is not: that may have been on another machine since.
type Bookmark = raftlog.Position

// A HighWater is an entry that is known to be committed.
type HighWater struct {
	raftlog.Position
	Ledger raftlog.Identity `json:",omitempty"`
}

type stored struct {
	Version   int            `json:"version"`
	Cluster   string         `json:"cluster"`
	Former    string         `json:"former,omitempty"` // the cluster that it was of before
	Identity  string         `json:"identity"`         // of this very file
	Doubt     Doubt          `json:"doubt"`
	Forgot    bool           `json:"forgot,omitempty"` // it was known to lack something when it became Foreign
	HighWater HighWater      `json:"high_water"`
	Permit    cluster.Permit `json:"permit,omitempty"`
}

// A Record is the provenance of one directory. It belongs to one goroutine.
//
// Progress, in its methods, is any pair of numbers that is on the disk and never falls.
type Record struct {
	fs         vfs.FS
	dir        string
	machine    Machine
	held       stored
	saved      bool // held is what the file says
	remembered Bookmark
}

// Open reads the record in dir. Check comes next.
func Open(files vfs.FS, dir string, machine Machine) (*Record, error) {
	r := &Record{fs: files, dir: dir, machine: machine, remembered: machine.Recall()}
	path := files.PathJoin(dir, File)
	data, err := readFile(files, path)
	switch {
	case errors.Is(err, fs.ErrNotExist): // the directory is new, or earlier than these records
	case err != nil && !disk.IsMediaError(err):
		return nil, err
	case err != nil, !r.held.decode(data):
		r.held = stored{Doubt: Damaged}
	case r.held.Version < 1 || r.held.Version > formatVersion:
		return nil, fmt.Errorf("%s has format version %d, and this quarry reads only up to version %d", path, r.held.Version, formatVersion)
	case r.held.Doubt == Foreign && r.held.Former == machine.Cluster(): // it was started with the wrong file once
		r.held.Doubt, r.held.Former = Copied, ""
		if r.held.Forgot {
			r.held.Doubt = Damaged
		}
	case r.held.Cluster != machine.Cluster():
		if r.held.Doubt != Foreign { // or else the last key never made the data its own
			r.held.Former, r.held.Forgot = r.held.Cluster, r.held.Doubt != None && r.held.Doubt != Copied
		}
		r.held.Doubt, r.held.HighWater = Foreign, HighWater{} // that was the other cluster's word
	case r.held.Doubt == None && differ(r.held.Identity, machine.Identify(path)):
		r.held.Doubt = Copied
	default:
		r.saved = true
	}
	if r.held.Permit != cluster.NoPermit && (!r.saved || differ(r.held.Identity, machine.Identify(path))) {
		r.held.Permit, r.saved = cluster.NoPermit, false // it was given to another cluster, or to the original of this copy
	}
	return r, nil
}

// Clusters returns those under whose keys a directory was last written, as far as its record can be read.
func Clusters(files vfs.FS, dir string) []string {
	data, _ := readFile(files, files.PathJoin(dir, File)) // what is not whole fails the checksum
	var held stored
	if !held.decode(data) {
		return nil
	}
	return slices.DeleteFunc([]string{held.Cluster, held.Former}, func(name string) bool { return name == "" })
}

func (s *stored) decode(data []byte) (intact bool) {
	text, _, _ := bytes.Cut(data, []byte{'\n'})
	return bytes.Equal(data, withChecksum(text)) && json.Unmarshal(text, s) == nil
}

func differ(recorded, found string) bool { return recorded != "" && found != "" && recorded != found }

func readFile(files vfs.FS, path string) ([]byte, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func withChecksum(text []byte) []byte {
	return fmt.Appendf(nil, "%s\n%x\n", text, binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(text)))
}

// Check takes what the data itself shows. The node must not write to its data until this or Save has succeeded.
func (r *Record) Check(found Doubt, progress raftlog.Position) error {
	if found == None && progress.Before(r.remembered) {
		found = RolledBack
	}
	if r.held.Doubt == None && found != None {
		r.held.Doubt, r.saved = found, false
	}
	if r.held.Doubt != None {
		slog.Info("this disk has no say in the ledger until it has caught up", "dir", r.dir, "because", "it "+r.held.Doubt)
	}
	return r.Save()
}

// Doubt returns the first sign since the disk was last trusted.
func (r *Record) Doubt() Doubt { return r.held.Doubt }

// Distrust records a sign that was found while the node ran.
func (r *Record) Distrust(doubt Doubt) error {
	r.setPermit(cluster.NoPermit)
	return r.Check(doubt, raftlog.Position{})
}

// Permit returns the one that the disk was given while in doubt. It lasts until the disk is trusted.
func (r *Record) Permit() cluster.Permit { return r.held.Permit }

// Grant records a permit, so that a founding outlasts a loss of power.
func (r *Record) Grant(permit cluster.Permit) error {
	r.setPermit(permit)
	return r.Save()
}

func (r *Record) setPermit(permit cluster.Permit) {
	r.held.Permit, r.saved = permit, r.saved && permit == r.held.Permit
}

// Former returns the cluster that the data was taken over from, if any.
func (r *Record) Former() string { return r.held.Former }

// Forgot reports whether a Foreign disk had yet to catch up in its former cluster.
func (r *Record) Forgot() bool { return r.held.Doubt == Foreign && r.held.Forgot }

// Disown says that the other cluster's data is gone, and leaves the record of an empty disk.
func (r *Record) Disown() { r.held, r.saved = stored{Doubt: Empty}, false }

// Trust ends any doubt. The node has caught up.
func (r *Record) Trust() error {
	last := r.held
	r.held.Doubt, r.held.Permit, r.saved = None, cluster.NoPermit, r.saved && last.Doubt == None
	err := r.Save()
	if err != nil {
		r.held = last
	}
	return err
}

// Advance notes progress that has been synced. A doubted disk leaves the bookmark of the one before it.
func (r *Record) Advance(progress raftlog.Position) {
	if r.held.Doubt == None && progress != r.remembered {
		r.remembered = progress
		r.machine.Remember(progress)
	}
}

// HighWater returns what SetHighWater was last given.
func (r *Record) HighWater() HighWater { return r.held.HighWater }

// SetHighWater records an entry that is known to be committed, and that this disk lacks.
func (r *Record) SetHighWater(mark HighWater) error {
	r.held.HighWater, r.saved = mark, r.saved && mark == r.held.HighWater
	return r.Save()
}

// Save writes the record, if it has changed.
func (r *Record) Save() error {
	if r.saved {
		return nil
	}
	path := r.fs.PathJoin(r.dir, File)
	err := disk.WriteFile(r.fs, path, func(temporary string) ([]byte, error) {
		r.held.Version, r.held.Cluster, r.held.Identity = formatVersion, r.machine.Cluster(), r.machine.Identify(temporary)
		text, err := json.Marshal(r.held)
		return withChecksum(text), err
	})
	r.saved = err == nil
	return err
}
