package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/wire"
)

// complaintInterval is how often a slow start says what it waits for.
const complaintInterval = 10 * time.Second

// awaitReady returns once a leader reports every node as up and synced.
func (c *Cluster) awaitReady(ctx context.Context, unattended, onBucket bool) error {
	link, err := failover.Follow(c.client.Credential, c.client.Schedulers)
	if err != nil {
		return err
	}
	defer link.Close()
	stop, err := c.offerPermits(ctx, link, onBucket)
	if err != nil {
		return err
	}
	defer stop()
	// An answer grows with the cluster, and the leader is busy admitting builders.
	pause := 5*time.Millisecond + time.Duration(len(c.processes))*100*time.Microsecond
	for stuck := ""; ; {
		var missing []string
		attempt, cancel := context.WithTimeout(ctx, complaintInterval)
		err := link.Do(attempt, 0, func(ctx context.Context, connection *grpc.ClientConn) error {
			for ; ; time.Sleep(pause) {
				status, err := wire.NewSchedulerClient(connection).Status(ctx, &wire.StatusRequest{})
				if err != nil {
					return err
				}
				if missing = c.missing(status); len(missing) == 0 {
					return nil
				}
			}
		})
		deadline, _ := attempt.Deadline()
		cancel()
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case err == nil:
			return c.spendPermit()
		case time.Now().Before(deadline):
			return err
		case len(missing) == 0:
			before := stuck
			if stuck = whyStuck(ctx, link); unattended && stuck != "" && stuck == before {
				return fmt.Errorf("its data are damaged, or partly deleted (%s): delete that directory to start afresh", stuck)
			}
			c.log.Warn("still waiting for a leader", "because", cmp.Or(stuck, "unknown"), "logs", c.layout.path("logs"))
			if onBucket && stuck != "" {
				c.log.Warn("a copy of this directory shares the original's bucket, and would delete its blobs: " +
					"run 'quarry cluster overrule --force' only if the original will never run again")
			}
		default:
			c.log.Warn("still waiting", "count", len(missing), "first", missing[0], "logs", c.layout.path("logs"))
		}
	}
}

// whyStuck returns why a scheduler holds back although every node answers it, or "".
func whyStuck(ctx context.Context, link *failover.Link) string {
	ctx, cancel := context.WithTimeout(ctx, complaintInterval)
	defer cancel()
	for name, conn := range link.Conns() {
		report, _ := wire.NewRejoinClient(conn).Overrule(ctx, &wire.OverruleRequest{}) // a silent one has no reason
		if report.GetWaiting() != "" && len(report.GetSilent()) == 0 {
			return name + ": " + report.GetWaiting()
		}
	}
	return ""
}

// offerPermits lets the schedulers elect although their disks are in doubt, until stop. The directory holds every
// disk that the cluster has, so they may all have been moved with it. But empty ones found a cluster only once.
// A bucket is not in the directory, and a copy would collect it under the original.
func (c *Cluster) offerPermits(ctx context.Context, link *failover.Link, onBucket bool) (stop func(), err error) {
	var permits []cluster.Permit
	if !onBucket {
		permits = append(permits, cluster.PermitMove)
	}
	if holds, err := c.holdsPermit(); err != nil {
		return nil, UsageError{err}
	} else if holds {
		permits = append(permits, cluster.PermitFound)
	}
	ctx, cancel := context.WithCancel(ctx)
	var offers sync.WaitGroup
	for _, permit := range permits {
		// No node outlives this process, so the file can stay until the cluster is ready, in case this start is cut short.
		offers.Go(func() {
			// For the same reason, an offer that was cut short can be made again. awaitReady says what is missing.
			for ctx.Err() == nil {
				if offer := (client.Offer{Link: link, Permit: permit, Spend: func() error { return nil }}); offer.Keep(ctx) == nil {
					return
				}
			}
		})
	}
	return func() { cancel(); offers.Wait() }, nil
}

func (c *Cluster) holdsPermit() (bool, error) {
	permit, err := cluster.HeldPermit(string(c.layout), c.client.Credential.Authority)
	return permit != cluster.NoPermit, err
}

func (c *Cluster) spendPermit() error {
	holds, err := c.holdsPermit()
	if holds {
		err = cluster.SpendPermit(string(c.layout))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil // a command was quicker
	}
	return err
}

// missing lists what keeps the cluster from being ready.
func (c *Cluster) missing(status *wire.ClusterStatus) []string {
	var missing []string
	if status.GetLeader() == "" {
		missing = append(missing, "there is no leader")
	}
	reported := make(map[string]*wire.NodeStatus, len(status.GetNodes()))
	for _, node := range status.GetNodes() {
		reported[node.GetName()] = node
	}
	for _, p := range c.Nodes() {
		switch node := reported[p.Name]; {
		case !node.GetUp():
			missing = append(missing, p.Name+" is not up")
		case node.GetState() != "": // it is drained or joining, and no build needs it
		case node.GetProblem() != "":
			missing = append(missing, p.Name+": "+node.GetProblem())
		case !node.GetSynced():
			missing = append(missing, p.Name+" is not synced")
		}
	}
	return missing
}
