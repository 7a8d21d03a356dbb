// Cacheload makes the calls of builders to the cache nodes of a running `quarry up`, and prints what a step costs.
// Steps arrive open loop. Each reads some earlier outputs, which the client verifies, and writes one.
package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcluster"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

var (
	dir      = flag.String("dir", "", "the directory of `quarry up`")
	rate     = flag.Float64("rate", 1000, "steps a second")
	steps    = flag.Int("steps", 10000, "steps in all")
	builders = flag.Int("builders", 100, "clients, each with its own connections")
	size     = flag.Float64("bytes", 25000, "the mean size of an output")
	sigma    = flag.Float64("sigma", 1, "of the sizes, which are log-normal")
	reads    = flag.Int("reads", 2, "calls that read, for each step")
	blobs    = flag.Int("blobs", 1, "that each such call reads")
	stored   = flag.Int("stored", 1, "outputs that are there at the start")
	sample   = flag.String("sample", "", "a file to cut the outputs from (default: noise)")
)

// repairTime lets the third copies be made.
const repairTime = 2500 * time.Millisecond

func main() {
	flag.Parse()
	config := must(cluster.LoadClientConfig(filepath.Join(*dir, "client.json")))
	clients := make([]*cache.Client, *builders)
	for i := range clients {
		clients[i] = must(cache.NewClient(config.Credential, config.Caches, time.Minute))
		check(clients[i].Reachable(context.Background()))
	}
	f, caches, self := farm{source: source()}, cachePIDs(), []int{os.Getpid()}
	for range max(*stored, 1) {
		f.write(clients[0])
	}
	time.Sleep(repairTime) // also for the other handshakes
	nodesBefore, ownBefore, due := usageOf(caches), usageOf(self), time.Now()
	waits := make([]time.Duration, *steps)
	var running sync.WaitGroup
	for i := range waits {
		due = due.Add(time.Duration(rand.ExpFloat64() / *rate * float64(time.Second)))
		time.Sleep(time.Until(due))
		began := due
		running.Go(func() {
			f.step(clients[rand.IntN(len(clients))])
			waits[i] = time.Since(began).Round(10 * time.Microsecond)
		})
	}
	running.Wait()
	time.Sleep(repairTime)
	slices.Sort(waits)
	fmt.Printf("a step: nodes %s; builders %s; p50 %v, p99 %v, max %v\n", usageOf(caches).since(nodesBefore),
		usageOf(self).since(ownBefore), waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)-1])
}

type farm struct {
	source  []byte
	mu      sync.Mutex
	written []content.Ref
}

func (f *farm) step(client *cache.Client) {
	f.mu.Lock()
	earlier := f.written
	f.mu.Unlock()
	for range *reads {
		refs := make([]content.Ref, *blobs)
		for i := range refs {
			refs[i] = earlier[rand.IntN(len(earlier))]
		}
		if len(refs) == 1 {
			check(client.Copy(context.Background(), refs[0], io.Discard))
		} else {
			check(client.Fetch(context.Background(), refs, func(content.Ref, []byte) error { return nil }))
		}
	}
	f.write(client)
}

func (f *farm) write(client *cache.Client) {
	length := min(int(*size*math.Exp(*sigma*(rand.NormFloat64()-*sigma/2))), len(f.source)/2)
	unique := binary.LittleEndian.AppendUint64(nil, rand.Uint64())
	blob := content.BytesBlob(append(unique, f.source[rand.IntN(len(f.source)/2):][:length]...))
	var bundle content.Bundle
	bundle.Add(blob)
	must(client.Upload(context.Background(), &bundle, []content.Ref{blob.Ref}))
	f.mu.Lock()
	defer f.mu.Unlock()
	f.written = append(f.written, blob.Ref)
}

func source() []byte {
	if *sample != "" {
		return must(os.ReadFile(*sample))
	}
	noise := make([]byte, max(32<<20, 2*int(*size)))
	must(rand.NewChaCha8([32]byte{}).Read(noise))
	return noise
}

func cachePIDs() (pids []int) {
	var nodes []localcluster.Node
	check(json.Unmarshal(must(os.ReadFile(filepath.Join(*dir, "nodes.json"))), &nodes))
	for _, node := range nodes {
		if node.Role == trust.RoleCache {
			pids = append(pids, node.PID)
		}
	}
	return pids
}

type usage struct{ seconds, calls float64 }

func usageOf(pids []int) (u usage) {
	for _, pid := range pids {
		if process, err := procfs.NewProc(pid); err == nil { // or else a fault has ended it
			counts := must(process.IO())
			u.seconds, u.calls = u.seconds+must(process.Stat()).CPUTime(), u.calls+float64(counts.SyscR+counts.SyscW)
		}
	}
	return u
}

func (u usage) since(before usage) string {
	n := float64(*steps)
	return fmt.Sprintf("%.3f ms of CPU, %.1f reads and writes",
		1000*(u.seconds-before.seconds)/n, (u.calls-before.calls)/n)
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
