// Gatewayload measures what a look-up and an action cost the nodes of a cluster that "quarry up --gateways 1" runs.
// It calls as Bazel does. For builders that start no process, see "load stand-in-actions".
//
//	quarry bazelrc | go run ./tools/gatewayload --dir D
package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/test/remote"
)

var (
	dir     = flag.String("dir", ".", "the cluster's directory")
	users   = flag.Int("users", 4, "connections, each with an invocation of its own")
	jobs    = flag.Int("jobs", 64, "calls at once for each user")
	actions = flag.Int("actions", 5000, "new actions to run")
	lookUps = flag.Int("look-ups", 300_000, "hits to ask for afterwards")
)

// waits sums the nanoseconds of all actions in each of their calls.
var waits struct{ lookUp, findMissing, upload, execute atomic.Int64 }

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	defer runtime.KeepAlive(make([]byte, 1<<30)) // or this program's own collector would set the pace
	bazelrc, err := io.ReadAll(os.Stdin)
	if err != nil {
		return err
	}
	flags, digests := remote.Flags(string(bazelrc)), make([]*repb.Digest, *actions)
	err = measure("actions", flags, *actions, func(ctx context.Context, c *remote.Client, i int) (err error) {
		digests[i], err = runAction(ctx, c)
		return err
	})
	if err != nil || len(digests) == 0 {
		return err
	}
	mean := func(sum *atomic.Int64) float64 { return float64(sum.Load()) / 1e6 / float64(*actions) }
	fmt.Printf("mean ms of an action: look-up %.1f, finding %.1f, uploads %.1f, execution %.1f\n",
		mean(&waits.lookUp), mean(&waits.findMissing), mean(&waits.upload), mean(&waits.execute))
	lookUp := func(ctx context.Context, c *remote.Client, i int) error {
		_, err := c.GetActionResult(ctx, &repb.GetActionResultRequest{ActionDigest: digests[i%len(digests)]})
		return err
	}
	return cmp.Or(measure("first hits", flags, *actions, lookUp), measure("later hits", flags, *lookUps, lookUp))
}

// runAction looks up a new action, uploads its five blobs one by one, and executes it.
func runAction(ctx context.Context, c *remote.Client) (*repb.Digest, error) {
	var blobs []string
	ask := new(repb.FindMissingBlobsRequest)
	add := func(blob string) *repb.Digest {
		blobs, ask.BlobDigests = append(blobs, blob), append(ask.BlobDigests, remote.Digest(blob))
		return ask.GetBlobDigests()[len(blobs)-1]
	}
	name := rand.Text()
	inner := remote.Encode(&repb.Directory{Files: []*repb.FileNode{{Name: "in", Digest: add(name)}}})
	root := remote.Encode(&repb.Directory{Directories: []*repb.DirectoryNode{{Name: "src", Digest: add(inner)}}})
	command := remote.Encode(&repb.Command{Arguments: []string{"/bin/cp", "src/in", name}, OutputPaths: []string{name}})
	action := add(remote.Encode(&repb.Action{CommandDigest: add(command), InputRootDigest: add(root)}))
	last := time.Now()
	lap := func(sum *atomic.Int64) {
		sum.Add(int64(time.Since(last)))
		last = time.Now()
	}
	_, err := c.GetActionResult(ctx, &repb.GetActionResultRequest{ActionDigest: action})
	if lap(&waits.lookUp); status.Code(err) != codes.NotFound {
		return nil, fmt.Errorf("a new action is no miss: %w", err)
	}
	if _, err := c.FindMissingBlobs(ctx, ask); err != nil {
		return nil, err
	}
	lap(&waits.findMissing)
	var uploads errgroup.Group
	for _, blob := range blobs {
		uploads.Go(func() error { return c.Upload(ctx, blob) })
	}
	if err := uploads.Wait(); err != nil {
		return nil, err
	}
	lap(&waits.upload)
	defer lap(&waits.execute)
	response, err := remote.Await(c.Execute(ctx, &repb.ExecuteRequest{ActionDigest: action}))
	if err == nil && len(response.GetResult().GetOutputFiles()) != 1 {
		err = fmt.Errorf("an action gave %v", response)
	}
	return action, err
}

func measure(
	what string, flags map[string]string, count int, call func(context.Context, *remote.Client, int) error,
) error {
	group, ctx := errgroup.WithContext(context.Background())
	var taken atomic.Int64
	before, began := cpuByRole(), time.Now()
	for range *users {
		c, err := remote.Dial(flags)
		if err != nil {
			return err
		}
		defer c.Conn.Close()
		ctx := remote.InInvocation(ctx, rand.Text())
		for range *jobs {
			group.Go(func() (err error) {
				for i := taken.Add(1) - 1; i < int64(count) && err == nil; i = taken.Add(1) - 1 {
					err = call(ctx, c, int(i))
				}
				return err
			})
		}
	}
	if err := group.Wait(); err != nil || count == 0 {
		return err
	}
	fmt.Printf("%d %s, %.0f a second; µs of CPU for each:", count, what, float64(count)/time.Since(began).Seconds())
	after := cpuByRole()
	for _, role := range slices.Sorted(maps.Keys(after)) {
		fmt.Printf(" %ss %.1f", role, (after[role]-before[role])*1e6/float64(count))
	}
	fmt.Println()
	return nil
}

// cpuByRole returns the seconds of the nodes' own processes, without their sandboxes. It skips what it cannot read.
func cpuByRole() map[string]float64 {
	var nodes []struct {
		Role string
		PID  int
	}
	listing, _ := os.ReadFile(filepath.Join(*dir, "nodes.json"))
	_ = json.Unmarshal(listing, &nodes)
	seconds := map[string]float64{}
	for _, node := range nodes {
		if process, err := procfs.NewProc(node.PID); err == nil {
			stat, _ := process.Stat()
			seconds[node.Role] += stat.CPUTime()
		}
	}
	return seconds
}
