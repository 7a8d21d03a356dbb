// Package disk is the one Pebble database that holds a scheduler's log and state.
//
// Whatever survives a crash is a prefix of the committed batches, with all that were synced. Anything else
// (a flipped bit, a short or unreadable file, a batch missing from the middle) is
// reported as ErrDamaged, by the read that meets it and from then on by Failure.
package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The first byte of each key. They are part of the stored format.
const (
	PrefixDashboard     = '@' // which address
	PrefixUnsummed      = 'A' // a build's finished index
	PrefixUsage         = 'B' // the number of a page
	PrefixCells         = 'C' // which table
	PrefixMirrors       = 'D' // which list
	PrefixKey           = 'E' // the id of a key
	PrefixTold          = 'F' // build id, place among its told failures
	PrefixPost          = 'H' // cell
	PrefixLaterRun      = 'I' // step id, complement of the ledger index
	PrefixLaterReports  = 'J' // step id
	PrefixLapse         = 'K' // index
	PrefixLaterLog      = 'L' // step id
	PrefixMembers       = 'M' // which list
	PrefixPin           = 'P' // name
	PrefixRevocation    = 'R' // name
	PrefixStops         = 'S' // step id
	PrefixUsedToken     = 'T' // the token's serial number
	PrefixUnwound       = 'U' // a build's accepted index
	PrefixUnfinished    = 'a' // build id
	PrefixFinished      = 'b' // build id
	PrefixConflict      = 'c' // step id, hash of the rejected outputs
	PrefixBuilderPhrase = 'd' // number
	PrefixLayoutPhrase  = 'e' // number
	PrefixFamily        = 'f' // family or group, complement of the ledger index; also probes: see package state
	PrefixMatch         = 'g' // hash of a family, a record and a fingerprint
	PrefixImage         = 'i' // platform
	PrefixLog           = 'l' // index
	PrefixMeta          = 'm' // name
	PrefixIncarnation   = 'n' // cache node
	PrefixQuarantine    = 'q' // the rule's key
	PrefixRerun         = 'r' // the index at which a check was accepted, step id
	PrefixTrace         = 't' // step id
	PrefixBuilder       = 'w' // builder
)

const (
	// Version 2 added an encoding of trace entries, and the index of observations.
	// Version 3 added facts in parts, restarted builds, the ends of discarded terms, and the provenance beside it.
	// Version 4 added the ledger's identity.
	// Version 5 added the watermark, the differences and agreements that a check found, and the image on which a build restarts.
	// Version 6 added the stopwatch, in the calendar, trace entries and rules of quarantine;
	// a build's listing; the logs of reruns; and the period since which the members stand.
	// Each only adds to the last, so an earlier store takes the present version with its next commit.
	// Later additions wait for the cluster's protocol, which the state holds. A new version here would bar a step back.
	formatVersion = 6
	oldestVersion = 1
	liveDir       = "store"
	damagedDir    = "damaged"
	// earlierPrefix, with a number, names a database that was set aside before the one in damagedDir.
	earlierPrefix = damagedDir + "-"
)

var (
	// ErrDamaged means that the files are not what was written.
	ErrDamaged = errors.New("the ledger's files are damaged")
	// ErrUnreadable means that a read failed through the machine's trouble, such as too many open files.
	ErrUnreadable = errors.New("the ledger's store cannot be read")
	// ErrClosed means that the database is closed, or was replaced during a scan.
	ErrClosed = errors.New("the ledger's store is closed")

	versionKey = MetaKey("version")
)

// MetaKey returns the key of a single named value.
func MetaKey(name string) []byte { return Key(PrefixMeta, name) }

// Key returns the key of name under a prefix.
func Key(prefix byte, name string) []byte { return append([]byte{prefix}, name...) }

// A Disk may be read from many goroutines. All else belongs to one.
type Disk struct {
	fs        vfs.FS
	dir       string
	live      string // the database's own directory
	lock      io.Closer
	batches   uint64 // committed since the database was created
	watermark watermark
	stamped   bool                  // the database has the current version
	wedged    bool                  // a commit failed inside Pebble, which may still hold its locks
	failure   atomic.Pointer[error] // see Failure
	openings  atomic.Uint64         // see Openings

	cacheBytes int64
	filters    atomic.Int32 // a filterUse

	mu sync.RWMutex // held for writing only to change db
	db *pebble.DB
}

// Lock takes the directory, which it creates if need be. Open comes next.
func Lock(fs vfs.FS, dir string) (*Disk, error) {
	if err := MakeDir(fs, dir); err != nil {
		return nil, err
	}
	lock, err := fs.Lock(fs.PathJoin(dir, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("locking %s: %w", dir, err)
	}
	d := &Disk{fs: fs, dir: dir, live: fs.PathJoin(dir, liveDir), lock: lock, cacheBytes: DefaultCacheBytes}
	if err := d.finishReplacing(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return d, nil
}

// FS returns the file system.
func (d *Disk) FS() vfs.FS { return d.fs }

// Path returns the path of a name beside the database.
func (d *Disk) Path(name string) string { return d.fs.PathJoin(d.dir, name) }

// Open opens the database, or creates an empty one.
func (d *Disk) Open() error {
	d.openings.Add(1) // so that no reader of the last database misses both this and its failure
	d.failure.Store(nil)
	files := &watchedFS{FS: d.fs}
	db, err := d.openPebble(files)
	if cause := files.first.Load(); err != nil && cause != nil {
		return d.Fail(fmt.Errorf("opening %s: %w", d.live, *cause))
	} else if err != nil {
		return d.openError(err)
	}
	d.mu.Lock()
	d.db = db
	d.openings.Add(1)
	d.mu.Unlock()
	d.weighFilters()
	version, err := d.checkVersion()
	if err != nil {
		return err
	}
	if err := d.checkTally(); err != nil {
		return err
	}
	return d.openWatermark(version)
}

// openError tells damage from the machine's trouble, such as a full disk.
func (d *Disk) openError(err error) error {
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.ENOENT && !IsMediaError(err) {
		return err
	}
	return d.Damaged(err)
}

// Openings rises with each call of Open. What is read between two equal counts is from one database.
func (d *Disk) Openings() uint64 { return d.openings.Load() }

func (d *Disk) openPebble(files *watchedFS) (db *pebble.DB, err error) {
	defer recoverInto(&err)
	options := d.options()
	options.FS = files
	return pebble.Open(d.live, options)
}

// recoverInto turns Pebble's panics, which is how it reports a failed write, into an error.
func recoverInto(err *error) {
	switch cause := recover().(type) {
	case nil:
	case error:
		*err = cause
	default:
		*err = fmt.Errorf("%v", cause)
	}
}

// checkVersion returns 0 for a database that has had no commit.
func (d *Disk) checkVersion() (uint64, error) {
	version, err := d.Get(versionKey)
	d.stamped = bytes.Equal(version, []byte{formatVersion})
	switch {
	case err != nil || version == nil:
		return 0, err
	case len(version) == 1 && CheckVersion(uint64(version[0])) == nil:
		return uint64(version[0]), nil
	}
	return 0, fmt.Errorf("%s has format version %v, and this quarry reads only versions %d to %d", d.dir, version, oldestVersion, formatVersion)
}

// Damaged records that the files cannot be trusted, and returns an ErrDamaged.
func (d *Disk) Damaged(cause error) error {
	return d.Fail(fmt.Errorf("%w: %w", ErrDamaged, cause))
}

// Fail records an error for Failure, and returns it.
func (d *Disk) Fail(err error) error {
	d.failure.CompareAndSwap(nil, &err)
	return err
}

// Failure returns the first reason, since Open, why the database must not be used.
func (d *Disk) Failure() error {
	if err := d.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// A Batch is a set of writes that take effect together.
type Batch struct{ writes *pebble.Batch }

// NewBatch starts a batch.
func (d *Disk) NewBatch() Batch { return Batch{d.db.NewBatch()} }

// Set writes a key. Only an indexed Pebble batch can fail, and this is not one.
func (b Batch) Set(key, value []byte) { _ = b.writes.Set(key, value, nil) }

// Delete removes a key.
func (b Batch) Delete(key []byte) { _ = b.writes.Delete(key, nil) }

// DeleteRange removes the keys in [from, to).
func (b Batch) DeleteRange(from, to []byte) { _ = b.writes.DeleteRange(from, to, nil) }

// Commit applies a batch. With sync, it and all earlier ones are durable on return.
func (d *Disk) Commit(batch Batch, sync bool) error {
	if !d.stamped {
		batch.Set(versionKey, []byte{formatVersion})
		d.stamped = true
	}
	d.count(batch)
	d.watermark.add(batch.writes.Repr())
	var err error
	if sync {
		err = d.watermark.cover(d.batches, func() error { return d.write(batch.writes, true) })
	} else {
		err = d.write(batch.writes, false)
	}
	if err != nil {
		return d.Fail(fmt.Errorf("writing to %s: %w", d.dir, err))
	}
	if d.batches%weighInterval == 0 {
		d.weighFilters()
	}
	return batch.writes.Close()
}

// Sync makes all batches durable.
func (d *Disk) Sync() error {
	if d.watermark.synced == d.batches {
		return nil
	}
	return d.Commit(d.NewBatch(), true)
}

func (d *Disk) write(writes *pebble.Batch, sync bool) (err error) {
	defer func() { d.wedged = d.wedged || err != nil }()
	defer recoverInto(&err)
	return writes.Commit(&pebble.WriteOptions{Sync: sync})
}

// DropAside deletes the database that was last set aside.
func (d *Disk) DropAside() error { return d.fs.RemoveAll(d.Path(damagedDir)) }

// KeepAside moves the database that was last set aside into a directory, where it stays.
func (d *Disk) KeepAside(dir string) error {
	if err := d.fs.Rename(d.Path(damagedDir), d.fs.PathJoin(dir, liveDir)); err != nil {
		return err
	}
	return errors.Join(SyncDir(d.fs, dir), SyncDir(d.fs, d.dir))
}

// HasAside reports whether a database lies where SetAside puts it, or KeepAside has put one in any of those folders.
func (d *Disk) HasAside(names []string) bool {
	exists := func(path string) bool {
		_, err := d.fs.Stat(path)
		return !errors.Is(err, fs.ErrNotExist)
	}
	return exists(d.Path(damagedDir)) || exists(d.earlier(1)) ||
		slices.ContainsFunc(names, func(name string) bool { return exists(d.fs.PathJoin(d.Path(name), liveDir)) })
}

func (d *Disk) earlier(number int) string { return d.Path(fmt.Sprint(earlierPrefix, number)) }

// countEarlier returns how many databases have made way for a later one.
func (d *Disk) countEarlier() (int, error) {
	for count := 0; ; count++ {
		if _, err := d.fs.Stat(d.earlier(count + 1)); errors.Is(err, fs.ErrNotExist) {
			return count, nil
		} else if err != nil {
			return 0, err
		}
	}
}

// DropAllAside deletes every database that was set aside, but for those of KeepAside.
func (d *Disk) DropAllAside() error {
	count, err := d.countEarlier()
	for ; err == nil && count > 0; count-- {
		err = d.fs.RemoveAll(d.earlier(count))
	}
	return errors.Join(err, d.DropAside())
}

// SetAside closes the database and moves it out of the way. It deletes none. Open comes next.
func (d *Disk) SetAside() error {
	_ = d.closePebble() // these files are not used again
	count, err := d.countEarlier()
	if err == nil {
		err = d.fs.Rename(d.Path(damagedDir), d.earlier(count+1))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := d.fs.Rename(d.live, d.Path(damagedDir)); err != nil {
		return err
	}
	return SyncDir(d.fs, d.dir)
}

// Close releases the directory. A second call does nothing.
func (d *Disk) Close() error {
	lock := d.lock
	if d.lock = nil; lock == nil {
		return nil
	}
	return errors.Join(d.closePebble(), lock.Close())
}

func (d *Disk) closePebble() (err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	db := d.db
	d.db = nil
	if d.watermark.file != nil {
		_ = d.watermark.file.Close() // each write to it was synced
		d.watermark = watermark{}
	}
	if db == nil || d.wedged {
		return nil
	}
	defer recoverInto(&err)
	return db.Close()
}
