package sim

import (
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

type diskState uint8

const (
	healthy diskState = iota
	slow
	full
)

// A role is what differs between schedulers, caches and builders.
type role interface {
	boot(*kernel.Process)
	synced() bool
	// remount is called when the process has died, or the disk has been swapped.
	remount()
}

// A node is a machine with a disk.
type node struct {
	*kernel.Machine
	role
	cluster *cluster
	fs      *vfs.MemFS
	backup  *vfs.MemFS // an earlier image of fs
	machine *ledgertest.Machine
	disk    diskState
	lost    bool // it has lost data, and has not been synced since
}

func newNode(c *cluster, name string, r role) *node {
	n := &node{Machine: c.NewMachine(name), role: r, cluster: c, machine: new(ledgertest.Machine), fs: vfs.NewCrashableMem(), backup: vfs.NewCrashableMem()}
	booted := time.Duration(len(c.nodes)) * time.Hour
	n.machine.Time = func() time.Duration { return booted + c.Now() }
	c.nodes = append(c.nodes, n)
	return n
}

func (n *node) up() bool { return n.Process.Alive() }

func (n *node) start() {
	if !n.up() {
		n.Notef("%s starts", n.Name)
		n.boot(n.Spawn())
	}
}

// kill ends the process. All that it wrote stays, synced or not.
func (n *node) kill() {
	n.Notef("%s is killed", n.Name)
	n.Process.Kill(false)
	n.remount()
}

func (n *node) losePower() {
	n.Notef("%s loses power", n.Name)
	n.swapDisk(syncedPart(n.fs))
}

func (n *node) backUp() { n.backup = syncedPart(n.fs) }

// A loss is what becomes of a disk.
type loss string

const (
	emptied          loss = "emptied"
	copied           loss = "replaced by a copy of its backup"
	overwritten      loss = "overwritten with its backup while the machine stays up"
	rotted           loss = "hit by rot in the ledger's write-ahead log"
	rolledBackUnseen loss = "rolled back unseen"
)

// loseDisk stops the node, and gives it an empty disk or its backup.
func (n *node) loseDisk(empty bool) {
	if empty {
		n.lose(emptied)
	} else {
		n.lose(rolledBackUnseen)
	}
}

func (n *node) lose(how loss) {
	n.Notef("the disk of %s is %s", n.Name, how)
	machine, fs := *n.machine, syncedPart(n.backup)
	if n.lost = true; how == emptied {
		fs = vfs.NewCrashableMem()
	} else if how == rotted {
		fs = n.cluster.rotLog(syncedPart(n.fs))
	}
	n.swapDisk(fs)
	switch how {
	case copied:
		n.machine.CopyFiles()
	case overwritten:
		*n.machine = machine
	default:
	}
}

func (n *node) swapDisk(fs *vfs.MemFS) {
	n.Process.Kill(true)
	n.machine = new(*n.machine) // a process that died in mid-event still writes to the last
	n.machine.Reboot()
	n.fs = fs
	n.setDisk(n.disk)
	n.remount()
}

func syncedPart(fs *vfs.MemFS) *vfs.MemFS { return fs.CrashClone(vfs.CrashCloneCfg{}) }

func (n *node) setDisk(state diskState) {
	usage := vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}
	if n.disk = state; state == full {
		usage.AvailBytes = 0
	}
	n.fs.TestingSetDiskUsage(usage)
}

// diskTime returns how long some work with the disk takes.
func (n *node) diskTime() time.Duration {
	if n.disk == slow {
		return n.Within(700 * time.Millisecond)
	}
	return n.Within(2 * time.Millisecond)
}

// unlockedFS takes no locks: nothing would release those of a killed process.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
