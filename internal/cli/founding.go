package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/safe"
)

// offerPermit founds the cluster if its permit lies beside an admin's file: now, or at any time until stop has returned.
func offerPermit(stderr io.Writer, farm *client.Client, config *cluster.ClientConfig, configPath string) (stop func()) {
	warn := func(err error) {
		if err != nil {
			_, _ = fmt.Fprintln(stderr, "quarry: the permit to found the cluster:", safe.Text(err.Error()))
		}
	}
	path, err := filepath.EvalSymlinks(configPath)
	if err != nil || config.Credential.Identity().Role != trust.RoleAdmin {
		return func() {} // such as a pipe
	}
	dir := filepath.Dir(path)
	offer := farm.Offer(func() error { return cluster.SpendPermit(dir) })
	switch offer.Permit, err = cluster.HeldPermit(dir, config.Credential.Authority); {
	case errors.Is(err, cluster.ErrCopiedPermit), errors.Is(err, cluster.ErrOldPermit):
		// It is only removed, if there is a ledger.
		if warn(offer.Try(context.Background())); !offer.Ended() {
			warn(err)
		}
		return func() {}
	case offer.Permit == cluster.NoPermit:
		warn(err)
		return func() {}
	}
	warn(offer.Try(context.Background()))
	ctx, cancel := context.WithCancel(context.Background())
	var offering sync.WaitGroup
	offering.Go(func() { warn(offer.Keep(ctx)) })
	return func() {
		cancel()
		offering.Wait()
		warn(offer.Try(context.Background())) // the command may have seen a leader, or have overruled the wait for one
	}
}
