// Package backup copies what a ledger knows of builds into a file, and from there into a new cluster.
//
// A backup is of one moment. It leaves out all that belongs to the cluster that made it: Raft's log
// and vote, the members, revocations, the incarnations of cache nodes, the builders and their images.
// Writing and reading hold one row at a time.
//
//	file = "quarry backup 1\n" version row* 0 sum
//	row  = length key length value
//
// The first row names the cluster that made it, unless the version is below 3. Numbers are varints.
// version is that of package disk, and sum is the SHA-256 of all before it.
package backup

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	magic       = "quarry backup "
	header      = magic + "1\n"
	bufferBytes = 256 << 10
	// maxFieldBytes is above any key or value, and keeps a damaged length from exhausting memory.
	maxFieldBytes = 2 * wire.MaxResultBytes
)

// kept are the beginnings of the keys that a backup holds.
var kept = append([][]byte{
	{disk.PrefixKey}, {disk.PrefixTold},
	{disk.PrefixLaterRun}, {disk.PrefixLaterReports}, {disk.PrefixLapse}, {disk.PrefixLaterLog}, {disk.PrefixPin},
	{disk.PrefixUnfinished}, {disk.PrefixFinished}, {disk.PrefixConflict},
	{disk.PrefixBuilderPhrase}, {disk.PrefixLayoutPhrase}, {disk.PrefixFamily}, {disk.PrefixMatch},
	disk.MetaKey("applied"),
	// Blobs' stamps and builds' ages count in its periods.
	disk.MetaKey("calendar"),
	disk.MetaKey("protocol"),
	{disk.PrefixQuarantine}, {disk.PrefixRerun}, {disk.PrefixTrace},
}, newKinds...)

// newKinds are those of kept that a backup of release 0.10 lacks.
var newKinds = [][]byte{{disk.PrefixMirrors}}

var clusterKey = disk.MetaKey("cluster")

// A client verifies the backup that it fetches, and passes any key that begins as the protocol's does. So a mark that
// begins so goes before the key of a kind of row that the last release lacks. Once the upgrade has ended, the protocol
// itself keeps that release from restoring it.
var (
	newMark = disk.MetaKey("protocol 11/")
	oldMark = disk.MetaKey("protocol/") // which releases 0.9 and 0.10 put once or twice, and the latter takes off
)

// ErrBad reports a file that is no whole backup, or not one that this version can read.
var ErrBad = errors.New("not a usable backup")

// A Summary counts what a backup holds.
type Summary struct {
	Builds, Entries, Conflicts, Quarantines int64
	// Cluster is the one that made it, if that is known.
	Cluster string
}

// Write writes a backup of a cluster.
func Write(to io.Writer, snapshot *disk.Snapshot, cluster string) error {
	sum := sha256.New()
	out := bufio.NewWriterSize(io.MultiWriter(to, sum), bufferBytes)
	// out keeps its first error, and returns it from every later call.
	_, _ = out.Write(binary.AppendUvarint([]byte(header), disk.Version()))
	field := func(data []byte) error {
		_, _ = out.Write(binary.AppendUvarint(out.AvailableBuffer(), uint64(len(data))))
		_, err := out.Write(data)
		return err
	}
	_, _ = field(clusterKey), field([]byte(cluster))
	for _, from := range kept {
		end := []byte{from[0] + 1}
		if from[0] == disk.PrefixMeta { // that row alone: a restore by 0.10 keeps marked keys as they are
			end = slices.Concat(from, []byte{0})
		}
		isNew := slices.ContainsFunc(newKinds, func(kind []byte) bool { return bytes.Equal(kind, from) })
		err := snapshot.Scan(from, end, func(key, value []byte) error {
			if isNew {
				key = slices.Concat(newMark, key)
			}
			_ = field(key)
			return field(value)
		})
		if err != nil {
			return err
		}
	}
	_ = field(nil)
	if err := out.Flush(); err != nil {
		return err
	}
	_, err := to.Write(sum.Sum(nil))
	return err
}

// Verify reads a backup to its end.
func Verify(from io.Reader) (Summary, error) {
	return read(from, func(_, _ []byte) error { return nil })
}

// read visits the rows, which count only if it returns nil. They are valid during the call.
func read(from io.Reader, visit func(key, value []byte) error) (Summary, error) {
	r := &reader{in: bufio.NewReaderSize(from, bufferBytes), sum: sha256.New()}
	var summary Summary
	if err := r.header(); err != nil {
		return summary, err
	}
	counts := map[byte]*int64{
		disk.PrefixUnfinished: &summary.Builds, disk.PrefixFinished: &summary.Builds, disk.PrefixTrace: &summary.Entries,
		disk.PrefixConflict: &summary.Conflicts, disk.PrefixQuarantine: &summary.Quarantines,
	}
	var key, value bytes.Buffer
	for {
		if err := r.field(&key); err != nil {
			return summary, err
		}
		if key.Len() == 0 {
			return summary, r.end()
		}
		for _, mark := range [][]byte{newMark, oldMark, oldMark} {
			if bytes.HasPrefix(key.Bytes(), mark) {
				key.Next(len(mark))
			}
		}
		named := bytes.Equal(key.Bytes(), clusterKey)
		if !named && !slices.ContainsFunc(kept, func(from []byte) bool { return bytes.HasPrefix(key.Bytes(), from) }) {
			return summary, bad("it is damaged, or a later version of quarry made it")
		}
		if err := r.field(&value); err != nil {
			return summary, err
		}
		if named {
			summary.Cluster = value.String()
			continue
		}
		if err := visit(key.Bytes(), value.Bytes()); err != nil {
			return summary, err
		}
		if count := counts[key.Bytes()[0]]; count != nil {
			*count++
		}
	}
}

func bad(why string) error { return fmt.Errorf("%w: %s", ErrBad, why) }
