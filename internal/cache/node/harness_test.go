package node_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/cache/node"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc/rpctest"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A farm is cache nodes in this process, over real gRPC. The test plays the ledger.
type farm struct {
	*rpctest.Cluster
	t     testing.TB
	nodes []*machine
}

type machine struct {
	t       testing.TB
	config  *cluster.NodeConfig
	fs      vfs.FS
	keeper  wire.CacheKeeperClient
	direct  wire.CacheClient
	witness wire.WitnessClient
	stop    func()

	paused     atomic.Bool  // it reads nothing from its sockets
	slow       atomic.Bool  // its connections carry slowRate
	crawls     atomic.Bool  // and that divided by crawling; set it before a start
	throttled  atomic.Bool  // and a third of that
	trickles   atomic.Bool  // the connections that it accepts meanwhile take minutes for a long answer
	trickling  atomic.Int64 // how many of those have begun one
	diskFull   atomic.Bool
	unreadable atomic.Bool // its packs cannot be read
	diskStuck  atomic.Bool // no large blob's file can be created
	largeBegun atomic.Int64
	syncs      atomic.Int64
	received   atomic.Int64
	sent       atomic.Int64
}

// newFarm returns synced nodes with disks in memory.
func newFarm(t testing.TB, count int) *farm {
	return newFarmOn(t, count, func() vfs.FS { return vfs.NewCrashableMem() })
}

func newFarmOn(t testing.TB, count int, newDisk func() vfs.FS) *farm {
	f := &farm{Cluster: rpctest.NewCluster(t, 1, count), t: t}
	for i, member := range f.Caches {
		connection := f.Dial(f.Credential("scheduler-1", trust.RoleScheduler), member, trust.RoleCache)
		m := &machine{
			t: t, config: f.NodeConfig(trust.RoleCache, i), fs: newDisk(),
			keeper: wire.NewCacheKeeperClient(connection), direct: wire.NewCacheClient(connection), witness: wire.NewWitnessClient(connection),
		}
		if m.fs != vfs.Default {
			m.config.Dir = "/data"
		}
		m.start()
		t.Cleanup(func() { m.stop() })
		f.nodes = append(f.nodes, m)
	}
	for _, m := range f.nodes {
		m.awaitSynced()
	}
	return f
}

func (f *farm) client(patience time.Duration) *cache.Client {
	client, err := cache.NewClient(f.Credential("ada", trust.RoleUser), f.Caches, patience)
	check(f.t, err)
	f.t.Cleanup(client.Close)
	return client
}

// settle uploads a tree, and waits until it is marked.
func (f *farm) settle(client *cache.Client, tr tree) {
	f.suggestUntilMarked(f.nodes, client, tr.upload(f.t, client), tr.root)
}

// suggestUntilMarked repeats a suggestion now and then, since a client gives up on one that a busy node is slow to take.
func (f *farm) suggestUntilMarked(nodes []*machine, client *cache.Client, upload *content.Upload, trees ...content.Ref) {
	var last time.Time
	for _, m := range nodes {
		eventually(f.t, "the trees are marked", func() bool {
			if time.Since(last) > 2*time.Second {
				client.Suggest(f.t.Context(), upload)
				last = time.Now()
			}
			return m.holds(true, trees...)
		})
	}
}

func (f *farm) received() (bytes int64) {
	for _, m := range f.nodes {
		bytes += m.received.Load()
	}
	return bytes
}

func (m *machine) start() {
	var link net.ListenConfig
	if m.crawls.Load() {
		link.Control = holdLittle
	}
	// A child that another test is starting holds a copy of each socket until it executes its program.
	var listener net.Listener
	eventually(m.t, m.config.Listen+" is free", func() bool {
		var err error
		if listener, err = link.Listen(context.Background(), "tcp", m.config.Listen); errors.Is(err, syscall.EADDRINUSE) {
			return false
		}
		check(m.t, err)
		return true
	})
	fs := errorfs.Wrap(m.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && !strings.Contains(op.Path, "/index/") { // which no write waits for
			m.syncs.Add(1)
		}
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "partial") {
			for m.largeBegun.Add(1); m.diskStuck.Load(); {
				time.Sleep(time.Millisecond)
			}
		}
		if m.unreadable.Load() && op.Kind == errorfs.OpFileReadAt && !strings.Contains(op.Path, "witness") {
			return syscall.EIO
		}
		if m.diskFull.Load() && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	}))
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := node.Serve(ctx, m.config, fs, pausableListener{listener, m}); err != nil {
			m.t.Errorf("%s: %v", m.config.Name, err)
		}
	})
	m.stop = func() {
		cancel()
		m.paused.Store(false)
		m.diskStuck.Store(false)
		running.Wait()
	}
}

// wipe restarts the node with an empty disk. Its new incarnation is not yet recorded.
func (m *machine) wipe() {
	m.stop()
	m.fs = vfs.NewCrashableMem()
	m.start()
	m.probe(0) // waits until the test's own connection has been made again
}

func (m *machine) probe(recorded uint64) (response *wire.ProbeResponse) {
	eventually(m.t, m.config.Name+" answers", func() bool {
		response, _ = m.keeper.Probe(m.t.Context(), &wire.ProbeRequest{RecordedIncarnation: recorded})
		return response != nil
	})
	return response
}

// record tells the node that its incarnation is recorded, and refills its witness if the disk has room.
func (m *machine) record() *wire.ProbeResponse {
	incarnation := m.probe(0).GetIncarnation()
	_, _ = m.witness.Attest(m.t.Context(), &wire.Attestation{Refills: incarnation})
	return m.probe(incarnation)
}

func (m *machine) awaitSynced() {
	m.t.Helper()
	eventually(m.t, m.config.Name+" is synced", func() bool { return m.record().GetSynced() })
}

// holds reports whether the node has good copies of all refs.
func (m *machine) holds(marked bool, refs ...content.Ref) bool {
	digests, _ := wire.PackRefs(refs)
	response, err := m.direct.Has(m.t.Context(), &wire.HasRequest{Digests: digests, Marked: marked, Verify: true})
	for i, size := range response.GetSizes() {
		if size != refs[i].Size {
			return false
		}
	}
	return err == nil
}

func (m *machine) awaitHolds(refs ...content.Ref) {
	m.t.Helper()
	eventually(m.t, m.config.Name+" holds the blobs", func() bool { return m.holds(false, refs...) })
}

// put writes a small blob to this node alone.
func (m *machine) put(data []byte) (incarnation uint64, err error) {
	digest := content.Sum(data)
	response, err := m.direct.Write(m.t.Context(), &wire.WriteRequest{Digests: digest[:], Blobs: [][]byte{data}})
	return response.GetIncarnation(), err
}

// rot flips a bit at that share of the length of each file of blobs.
func (m *machine) rot(share float64) {
	for _, dir := range []string{"/data/blobs-v3/packs", "/data/blobs-v3/large"} {
		names, err := m.fs.List(dir)
		check(m.t, err)
		for _, name := range names {
			file, err := m.fs.OpenReadWrite(m.fs.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
			check(m.t, err)
			info, err := file.Stat()
			check(m.t, err)
			one, at := []byte{0}, int64(share*float64(info.Size()))
			_, _ = file.ReadAt(one, at)
			_, err = file.WriteAt([]byte{one[0] ^ 4}, at)
			check(m.t, err)
			check(m.t, file.Close())
		}
	}
}

type pausableListener struct {
	net.Listener
	machine *machine
}

func (l pausableListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil && l.machine.slow.Load() && !l.machine.crawls.Load() {
		err = conn.(*net.TCPConn).SetReadBuffer(4 * slowPiece) // a slow link holds little
	}
	if err == nil && l.machine.trickles.Load() {
		conn = &tricklingConn{Conn: conn, machine: l.machine}
	}
	return pausableConn{conn, l.machine}, err
}

type tricklingConn struct {
	net.Conn
	machine *machine
	begun   sync.Once
}

func (c *tricklingConn) Write(data []byte) (int, error) {
	if len(data) >= slowPiece/2 {
		c.begun.Do(func() { c.machine.trickling.Add(1) })
		time.Sleep(3 * time.Second) // so a chunk takes three times as long as anything is waited for
	}
	return c.Conn.Write(data)
}

type pausableConn struct {
	net.Conn
	machine *machine
}

func (c pausableConn) Read(buffer []byte) (int, error) {
	if c.machine.crawls.Load() {
		buffer = buffer[:min(len(buffer), slowPiece/crawling)]
	} else if c.machine.slow.Load() {
		buffer = buffer[:min(len(buffer), slowPiece)]
	}
	n, err := c.Conn.Read(buffer)
	c.delay(n)
	for c.machine.paused.Load() {
		time.Sleep(time.Millisecond)
	}
	c.machine.received.Add(int64(n))
	return n, err
}

func (c pausableConn) Write(data []byte) (int, error) {
	c.machine.sent.Add(int64(len(data)))
	c.delay(len(data))
	return c.Conn.Write(data)
}

// A slow link carries a chunk in eight seconds.
const slowRate, slowPiece = 256 << 10, 16 << 10

const crawling = 8

// holdLittle gives a crawling link small packets and a small buffer. With those of loopback, nothing would
// cross it for seconds at a time, which is a peer that has stopped reading and not a transfer that moves.
func holdLittle(_, _ string, socket syscall.RawConn) (err error) {
	closed := socket.Control(func(fd uintptr) {
		err = errors.Join(
			syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1400),
			syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4*slowPiece/crawling),
		)
	})
	return errors.Join(closed, err)
}

func (c pausableConn) delay(bytes int) {
	if c.machine.crawls.Load() {
		bytes *= crawling
	}
	if c.machine.throttled.Load() {
		bytes *= 3
	}
	if c.machine.slow.Load() {
		time.Sleep(time.Duration(bytes) * time.Second / slowRate)
	}
}

// A tree is a bundle with a root.
type tree struct {
	bundle *content.Bundle
	root   content.Ref
	refs   []content.Ref // everything
}

func noise(seed, size int) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], uint64(seed))
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(data)
	return data
}

func files(seed, count, size int) (all [][]byte) {
	for i := range count {
		all = append(all, noise(seed<<32+i, size))
	}
	return all
}

// newTree arranges files in directories of 20 entries.
func newTree(files ...[]byte) tree {
	t := tree{bundle: &content.Bundle{}}
	add := func(blob *content.Blob) { t.bundle.Add(blob); t.refs, t.root = append(t.refs, blob.Ref), blob.Ref }
	var level []content.Node
	for _, data := range files {
		add(content.BytesBlob(data))
		level = append(level, content.File(t.root, false))
	}
	for len(level) > 1 {
		var above []content.Node
		for start := 0; start < len(level); start += 20 {
			var entries []content.Entry
			for i, n := range level[start:min(start+20, len(level))] {
				entries = append(entries, content.Entry{Name: fmt.Sprint(i), Node: n})
			}
			directory := content.NewDirectory(entries)
			add(directory.Blob())
			above = append(above, directory.Node())
		}
		level = above
	}
	return t
}

func (tr tree) upload(t testing.TB, client *cache.Client) *content.Upload {
	t.Helper()
	upload, err := client.Upload(t.Context(), tr.bundle, []content.Ref{tr.root})
	check(t, err)
	return upload
}

func (tr tree) verify(t testing.TB, client *cache.Client) {
	t.Helper()
	var count atomic.Int64
	check(t, client.Fetch(t.Context(), tr.refs, func(ref content.Ref, data []byte) error {
		if count.Add(1); content.RefOf(data) != ref {
			return fmt.Errorf("wrong bytes for %s", ref.Digest)
		}
		return nil
	}))
	if int(count.Load()) != len(tr.refs) {
		t.Fatalf("got %d blobs of %d", count.Load(), len(tr.refs))
	}
	var copied bytes.Buffer
	check(t, client.Copy(t.Context(), tr.refs[0], &copied))
	if content.RefOf(copied.Bytes()) != tr.refs[0] {
		t.Fatal("Copy gave wrong bytes")
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mentions(err error, text string) bool { return err != nil && strings.Contains(err.Error(), text) }

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never true: ", what)
		}
	}
}
