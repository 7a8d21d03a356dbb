//go:build linux && !portable

package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/localcluster"
	"github.com/quarrylabs/quarry/internal/recipe"
)

func newUpCommand() *cobra.Command {
	options := localcluster.Options{Monitored: true}
	command := &cobra.Command{
		Use:   "up --dir D",
		Short: "Run a cluster on this machine",
		Long: `Run a cluster on loopback, one process a node, until SIGTERM or Ctrl-C.

It prints a line that starts with "ready" once builds can run. D/client.json is then
the file for QUARRY_CONFIG, and D/nodes.json lists the nodes. A node that dies stays
dead: its "argv" starts it again.

Run again on D, the cluster resumes with all its data, and a flag that is left out
keeps its last value. So do the ports, if they are free. The bucket must stay the same.
To add or remove a scheduler or cache node, see 'quarry cluster'.`,
		Example: `  quarry up --dir /tmp/farm --builders 8 &
  export QUARRY_CONFIG=/tmp/farm/client.json
  quarry status`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&options.Dir, "dir", "", "the `directory` for the cluster's data, configuration and logs")
	flags.StringVar((*string)(&options.Retention), "retention", "", "the `time` for which a finished build and its files are kept, such as 36h (default 7d)")
	flags.StringVar((*string)(&options.RepairAfter), "repair-after", "",
		"the `time` after which a dead cache node's copies are replaced, or never (default 10m)")
	counts := []struct {
		name      string
		value     *int
		initial   int
		mayBeZero bool
		usage     string
	}{
		{"schedulers", &options.Schedulers, localcluster.DefaultSchedulers, false, "how many schedulers"},
		{"non-voters", &options.NonVoters, 0, true, "how many more schedulers, without a vote"},
		{"caches", &options.Caches, localcluster.DefaultCaches, false, "how many cache nodes"},
		{"builders", &options.Builders, localcluster.DefaultBuilders, true, "how many builders"},
		{"gateways", &options.Gateways, 0, true, "how many gateways, which serve Bazel"},
		{"zones", &options.Zones, 0, false, "deal each role's nodes in turn into so many zones: 3 survive the loss of one"},
		{"slots", &options.Slots, 0, false, "steps at once on each builder (default: its share of the cores, at least 2)"},
		{"max-builds", &options.MaxBuilds, 0, true, "refuse builds while so many are unfinished (0: no limit)"},
	}
	for _, count := range counts {
		flags.IntVar(count.value, count.name, count.initial, count.usage)
	}
	flags.Func("builder-memory", "the `size` that each builder's steps may use together (default: most of the machine's)",
		func(text string) (err error) {
			options.BuilderMemory, err = recipe.ParseMemory(text)
			return err
		})
	// --max-builds, --audit-share and --bucket are off by default: see cluster.NodeConfig for what they gain, and when to set them.
	auditShare := flags.Float64("audit-share", 0, "the `part` of the hits, from 0 to 1, to rerun on spare slots")
	flags.StringVar(&options.Restore, "restore", "", "found the cluster from this `backup` of another")
	flags.StringVar(&options.Bucket.URL, "bucket", "", "keep the cache in the S3 bucket at this `URL`: https://HOST/BUCKET[/PREFIX]")
	flags.StringVar(&options.Bucket.Region, "bucket-region", "",
		"the bucket's `region` (default: the URL's, AWS_REGION, or us-east-1)")
	flags.StringVar(&options.Bucket.CredentialsFile, "bucket-credentials", "", "the absolute path of a `file` like ~/.aws/credentials (default: the AWS_ variables, or that file)")
	addFetchFromFlag(command, &options.FetchFrom)
	readCells := addCellsFlag(command)
	cobra.CheckErr(command.MarkFlagRequired("dir"))

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Cells, err = readCells(); err != nil {
			return err
		}
		for _, count := range counts {
			switch {
			case !flags.Changed(count.name):
				*count.value = 0
			case *count.value == 0 && count.mayBeZero:
				*count.value = localcluster.None
			case *count.value <= 0:
				return usageErrorf("--%s cannot be %d", count.name, *count.value)
			}
		}
		if flags.Changed("audit-share") {
			options.AuditShare = auditShare
		}
		return runUp(command, options)
	}
	return command
}

func runUp(command *cobra.Command, options localcluster.Options) error {
	ctx := command.Context()
	options.Log = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	farm, err := localcluster.Start(ctx, options)
	if _, ok := errors.AsType[localcluster.UsageError](err); ok {
		return usageErrorf("%w", err)
	} else if err != nil && ctx.Err() != nil {
		return nil // It was asked to stop, and has.
	} else if err != nil {
		return err
	}
	defer farm.Stop()
	// A reader may close our output once it has seen "ready", and a later warning must not kill us.
	signal.Ignore(syscall.SIGPIPE)
	if _, err := fmt.Fprintf(command.OutOrStdout(), "ready: %d nodes, QUARRY_CONFIG=%s\n", len(farm.Nodes()), farm.ClientConfig()); err != nil {
		return err
	}
	farm.RotateLogs(ctx)
	return nil
}
