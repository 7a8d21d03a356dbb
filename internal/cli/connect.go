package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/safe"
)

const configVariable = "QUARRY_CONFIG"

const configAdvice = "Set " + configVariable + ` to a cluster's client.json. 'quarry up --dir D' starts a cluster
and writes D/client.json, and 'quarry build --local FILE' needs no cluster.`

// withClient runs work against the cluster that the environment names.
func withClient(stderr io.Writer, work func(*client.Client) error) error {
	path := os.Getenv(configVariable)
	if path == "" {
		return usageErrorf("%s is not set.\n%s", configVariable, configAdvice)
	}
	return withClientAt(stderr, path, work)
}

// runWithClient makes work the RunE of a command that asks the cluster one thing.
func (c *console) runWithClient(work func(context.Context, *client.Client, []string) error) func(*cobra.Command, []string) error {
	return c.run(func(command *cobra.Command, args []string) error {
		return withClient(c.stderr, func(farm *client.Client) error {
			return orInterrupted(command.Context(), work(command.Context(), farm, args))
		})
	})
}

func withClientAt(stderr io.Writer, configPath string, work func(*client.Client) error) error {
	config, err := cluster.LoadClientConfig(configPath)
	if err != nil {
		return usageErrorf("%w\n%s", err, configAdvice)
	}
	farm, err := client.Connect(config)
	if err != nil {
		return usageErrorf("%s: %w\n%s", configPath, err, configAdvice)
	}
	defer farm.Close()
	farm.Withhold(configPath, configPath+bazelDirEnding+"/"+bazelKeyFile)
	farm.OnProblem(func(problem string) { _, _ = fmt.Fprintln(stderr, "waiting for a leader.", safe.Text(problem)) })
	defer offerPermit(stderr, farm, config, configPath)()
	defer keepRenewed(stderr, farm, configPath)()
	return work(farm)
}
