//go:build linux && !portable

package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/localcluster"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

// withLocalCluster runs work against a cluster that lasts as long as the call.
// Its data stays in the user's cache directory, which commands take turns to use. One that another has started shares that one's cluster.
func withLocalCluster(
	ctx context.Context, console *console, fetchFrom []string, work func(*client.Client) error,
) error {
	cacheDir, err := os.UserCacheDir()
	if err != nil {
		return usageErrorf("--local has nowhere to keep its data: %w", err)
	}
	dir := filepath.Join(cacheDir, "quarry", "local")
	if isLockedByCaller(dir + ".lock") { // its turn would never come
		return withClientAt(console.stderr, filepath.Join(dir, cluster.ClientFile), work)
	}
	lock, err := awaitLock(ctx, dir+".lock", func() { console.notef("Waiting for another command with --local to finish.") })
	if err != nil {
		return err
	}
	defer func() { _, _ = lock.Truncate(0), lock.Close() }()
	if err := signLock(lock); err != nil {
		return err
	}

	console.draw("starting a local cluster")
	farm, err := localcluster.Start(ctx, localcluster.Options{
		Dir: dir, Schedulers: 1, Caches: 1, Builders: 1, Slots: runtime.GOMAXPROCS(0), Unattended: true,
		FetchFrom: append([]string{}, fetchFrom...), // no command inherits what an earlier one allowed
	})
	if err != nil {
		return fmt.Errorf("start a local cluster in %s: %w", dir, orInterrupted(ctx, err))
	}
	defer farm.Stop()
	return withClientAt(console.stderr, farm.ClientConfig(), func(own *client.Client) error {
		if err := cancelAbandoned(ctx, own); err != nil {
			return fmt.Errorf("cancel the builds of earlier commands with --local: %w", orInterrupted(ctx, err))
		}
		return work(own)
	})
}

// cancelAbandoned ends the builds of commands that were killed. Commands take turns, so nobody waits for those.
func cancelAbandoned(ctx context.Context, farm *client.Client) error {
	page, err := farm.Builds(ctx, &wire.BuildsRequest{State: wire.StateAccepted})
	for _, build := range page.GetBuilds() {
		if err == nil {
			_, err = farm.Cancel(ctx, build.GetId())
		}
	}
	return err
}

// awaitLock locks a file until it is closed. If it must wait, it calls waiting once.
func awaitLock(ctx context.Context, path string, waiting func()) (*os.File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	return file, orInterrupted(ctx, cluster.Lock(ctx, file, waiting))
}
