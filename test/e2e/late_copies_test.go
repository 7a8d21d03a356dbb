package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/test/harness"
)

func connectToLeader(t *testing.T, c *harness.Cluster) *client.Client {
	config, err := cluster.LoadClientConfig(c.Config())
	harness.Check(t, err)
	farm, err := client.Connect(config)
	harness.Check(t, err)
	t.Cleanup(farm.Close)
	_, err = farm.Pins(t.Context())
	harness.Check(t, err)
	return farm
}

// A cut holds each first request back until later commands have ended. Its cancellation arrives right behind it, and
// may win, so there are several of each kind.
func TestALateCopyUndoesNoLaterCommand(t *testing.T) {
	takeTurn(t)
	const each = 6
	c, network := harness.UpOnNetwork(t, "--caches=1", "--builders=1")
	w, ctx := c.Workspace(t), t.Context()
	put := func(text string) string { return strings.TrimSpace(w.Quarry("put", w.Write(text, text)).Stdout) }
	first, second := put("first"), put("second")
	var clients []*client.Client
	for i := range 2 * each {
		clients = append(clients, connectToLeader(t, c))
		_, err := clients[i].Pin(ctx, fmt.Sprint(i), first)
		harness.Check(t, err)
	}

	network.Cut(harness.Client, c.Leader(t).Name)
	var commands errgroup.Group
	for i, farm := range clients {
		name := fmt.Sprint(i)
		commands.Go(func() error { return farm.SetFetchFrom(ctx, []string{"https://example.com/old/"}) })
		commands.Go(func() error {
			if i < each { // the user interrupts the command, and gives it again
				interrupted, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
				defer cancel()
				if farm.Unpin(interrupted, name) != nil {
					_ = farm.Unpin(ctx, name) // the first may have got through, and if neither has, the pin is refused
				}
			} else if err := farm.Unpin(ctx, name); err != nil {
				return err
			}
			_, err := farm.Pin(ctx, name, second)
			return err
		})
	}
	harness.Check(t, commands.Wait())
	harness.Check(t, clients[0].SetFetchFrom(ctx, nil))
	network.Heal()

	for range 20 { // nothing shows when the copies have arrived
		time.Sleep(100 * time.Millisecond)
		pins, err := clients[0].Pins(ctx)
		harness.Check(t, err)
		status, err := clients[0].Status(ctx)
		harness.Check(t, err)
		if len(pins) != len(clients) || len(status.GetFetchFrom()) > 0 {
			t.Fatalf("%d of %d pins are left, and the allowed prefixes are %q", len(pins), len(clients), status.GetFetchFrom())
		}
	}
}

func TestARefusedBuildIsNotAcceptedLater(t *testing.T) {
	takeTurn(t)
	c, network := harness.UpOnNetwork(t, "--caches=1", "--builders=1", "--max-builds=1")
	w, ctx := c.Workspace(t), t.Context()
	recipe := w.WriteRecipe("build.json", harness.Only(harness.Shell(harness.NewGate(t).Then("touch out"), nil)))
	other, leader := w.Detach(recipe), c.Leader(t).Name
	var clients []*client.Client
	for range 6 {
		clients = append(clients, connectToLeader(t, c))
	}

	var submissions errgroup.Group
	for i, farm := range clients {
		sealed, err := client.Seal(ctx, client.Source{File: w.Path("build.json")})
		harness.Check(t, err)
		options := client.Options{Key: fmt.Sprint(i), NoRetry: true, Uploaded: func() { network.Cut(harness.Client, leader) }}
		submissions.Go(func() error {
			_, err := farm.Submit(ctx, sealed, options)
			if _, refused := errors.AsType[*client.RefusedError](err); !refused {
				return errors.Join(errors.New("a build was not refused"), err)
			}
			return nil
		})
	}
	harness.Check(t, submissions.Wait())
	_, err := clients[0].Cancel(ctx, other)
	harness.Check(t, err)
	network.Heal()

	time.Sleep(2 * time.Second) // nothing shows when the copies have arrived
	equal(t, "the builds", strings.Count(w.Quarry("builds", "--json").Stdout, "\n"), 1)
}
