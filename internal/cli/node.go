//go:build linux && !portable

package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	_ "net/http/pprof" // served only at a node's pprof address
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/builder"
	cachenode "github.com/quarrylabs/quarry/internal/cache/node"
	"github.com/quarrylabs/quarry/internal/datadir"
	"github.com/quarrylabs/quarry/internal/enrol"
	"github.com/quarrylabs/quarry/internal/gateway"
	"github.com/quarrylabs/quarry/internal/ledger"
	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/monitor"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/sandbox/image"
	"github.com/quarrylabs/quarry/internal/scheduler"
	"github.com/quarrylabs/quarry/internal/version"
)

// nodeStopPatience bounds an orderly stop. Every node is safe to crash.
const nodeStopPatience = 3 * time.Second

// serverBallastBytes are never touched, so they take no memory. They keep a server with a small
// heap from collecting its garbage after every few messages.
const serverBallastBytes = 32 << 20

var nodeRunners = map[trust.Role]func(context.Context, *cluster.NodeConfig) error{
	trust.RoleScheduler: scheduler.Run,
	trust.RoleCache:     cachenode.Run,
	trust.RoleGateway:   gateway.Run,
}

func newNodeCommand() *cobra.Command {
	var listen, dir, pprof, monitorAddress, logFormat string
	var ownsCgroup bool
	command := &cobra.Command{
		Use:   "node CONFIG",
		Short: "Run one scheduler, cache node, builder or gateway",
		Long: `Run the node that CONFIG describes, in the foreground, until SIGTERM or Ctrl-C.
After SIGTERM, a builder has term_grace in which to finish its steps. A second one ends that wait.

'quarry cluster init' and 'quarry up' write such files. Logs go to standard error.`,
		Example: `  quarry node scheduler-1.json --dir /var/lib/quarry`,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			config, err := cluster.LoadNodeConfig(args[0])
			if err != nil {
				return usageErrorf("%w", err)
			}
			config.Listen = cmp.Or(listen, config.Listen)
			config.Pprof = cmp.Or(pprof, config.Pprof, os.Getenv("QUARRY_PPROF"))
			config.OwnsCgroup = config.OwnsCgroup || ownsCgroup
			config.Monitor = cmp.Or(monitorAddress, config.Monitor)
			config.LogFormat = cmp.Or(logFormat, config.LogFormat, os.Getenv("QUARRY_LOG_FORMAT"))
			if config.Dir, err = filepath.Abs(cmp.Or(dir, config.Dir)); err != nil {
				return err
			}
			if err := config.Validate(); err != nil {
				return usageErrorf("%w", err)
			}
			slog.SetDefault(newLogger(config, command.ErrOrStderr()))
			if err := runNode(command.Context(), config, args[0]); err != nil {
				return fmt.Errorf("%s: %w", config.Name, err)
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&listen, "listen", "", "the `address` to bind, in place of the file's")
	flags.StringVar(&dir, "dir", "", "the data `directory`, in place of the file's")
	// These two are off by default: see Pprof and Monitor in cluster.NodeConfig for what they gain, and when to set them.
	flags.StringVar(&pprof, "pprof", "", "a loopback `address` for Go's profiles (default $QUARRY_PPROF)")
	flags.StringVar(&monitorAddress, "monitor", "", "the `address` for /metrics, /live and /ready, in place of the file's")
	// Off by default: see OwnsCgroup in cluster.NodeConfig.
	flags.BoolVar(&ownsCgroup, "owns-cgroup", false, "a builder's cgroup is delegated to it, as by Delegate=yes")
	flags.StringVar(&logFormat, "log-format", "", "the log's `format`, text or json (default $QUARRY_LOG_FORMAT, or text)")
	return command
}

// newLogger names the node in each line of JSON, since those are read together with other nodes'.
func newLogger(config *cluster.NodeConfig, to io.Writer) *slog.Logger {
	if config.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(to, nil)).With("logger", config.Name)
	}
	return slog.New(slog.NewTextHandler(to, nil))
}

func runNode(ctx context.Context, config *cluster.NodeConfig, path string) error {
	// A panic would exit with 2, which tells a supervisor that starting again is of no use. This ends it by SIGABRT.
	debug.SetTraceback("crash")
	run := nodeRunners[config.Role]
	if config.Role == trust.RoleBuilder {
		var notice context.Context
		grace, _ := config.TermGrace.Duration() // it has been validated
		ctx, notice = builder.ListenForNotice(ctx, grace)
		run = func(stop context.Context, config *cluster.NodeConfig) error { return builder.Run(stop, notice, config) }
	}
	// They hold credentials, and a builder may share the machine and the user with a node of any role.
	for _, secret := range []string{path, cmp.Or(config.Bucket.CredentialsFile, path)} {
		if err := sandbox.CheckHidden(secret, image.SystemPaths()); err != nil {
			return usageErrorf("%w", err)
		}
	}
	lock, err := cluster.LockDir(config.Dir)
	if err != nil {
		return fmt.Errorf(`setting "dir": %w`, err)
	}
	defer lock.Close()
	if err := datadir.Claim(config.Dir, config.Role, provenance.ClusterOf(config.Credential)); datadir.Refused(err) {
		return usageErrorf(`setting "dir": %w`, err)
	} else if err != nil {
		return err
	}
	go func() {
		if err := datadir.AwaitLoss(ctx, config.Dir, config.Role); err != nil {
			slog.Error("stopping at once", "cause", err)
			os.Exit(1) // whatever it confirmed while it stopped would be lost
		}
	}()
	rpc.LogRefusals()
	if err := enrol.KeepRenewed(ctx, config, path); err != nil {
		return err
	}
	if config.Pprof != "" {
		listener, err := cluster.Listen(config.Pprof)
		if err != nil {
			return listenError(fmt.Errorf(`setting "pprof": %w`, err))
		}
		defer listener.Close()
		slog.Info("serving profiles", "url", "http://"+listener.Addr().String()+"/debug/pprof/")
		go func() { _ = http.Serve(listener, nil) }() // It ends with the listener.
	}

	if config.Role != trust.RoleBuilder {
		defer runtime.KeepAlive(make([]byte, serverBallastBytes))
	}

	// Exiting, not returning, keeps the directory locked for as long as the node may write.
	defer context.AfterFunc(ctx, func() {
		time.Sleep(nodeStopPatience)
		slog.Warn("stopping without waiting any longer")
		os.Exit(0)
	})()
	slog.Info("starting", "node", config.Name, "role", config.Role, "listen", config.Listen, "dir", config.Dir, "version", version.Own().String())
	err = run(ctx, config)
	if errors.Is(err, builder.ErrNoGuard) {
		return usageErrorf("%w", err)
	}
	if errors.Is(err, monitor.ErrAddress) {
		return listenError(err)
	}
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "listen" {
		return listenError(fmt.Errorf(`setting "listen": %w`, err))
	}
	if ctx.Err() != nil || errors.Is(err, ledger.ErrRemoved) {
		slog.Info("stopped", "cause", cmp.Or(err, context.Cause(ctx)))
		return nil
	}
	return err
}

// listenError blames the setting only if the address is malformed. A port may come free, and an interface up.
func listenError(err error) error {
	if isA[*net.AddrError](err) {
		return usageErrorf("%w", err)
	}
	return err
}
