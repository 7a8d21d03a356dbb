package cli

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/dashboard"
)

func newDashboardCommand() *cobra.Command {
	var c console
	var listen string
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Show builds, the queue and the nodes in a browser",
		Long: `Serve a dashboard on this machine, with your credential, until SIGTERM or Ctrl-C.

It prints the address to open. That holds a secret: whoever has it, and can reach this
machine's loopback, can read every build and log. The dashboard changes nothing.`,
		Example: `  quarry dashboard
  ssh -L 7480:127.0.0.1:7480 HOST quarry dashboard --listen 127.0.0.1:7480`,
		Args: exactly(),
		RunE: c.run(func(command *cobra.Command, _ []string) error {
			if !dashboard.IsLoopback(listen) {
				return usageErrorf("--listen: %q is not a loopback address such as 127.0.0.1:7480; reach it from elsewhere through ssh -L", listen)
			}
			return withClient(c.stderr, func(farm *client.Client) error {
				return c.serveDashboard(command.Context(), farm, listen)
			})
		}),
	}
	c.addFlag(command)
	command.Flags().StringVar(&listen, "listen", "127.0.0.1:0", "a loopback `address`; port 0 is any free one")
	return command
}

func (c *console) serveDashboard(ctx context.Context, farm *client.Client, address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return usageErrorf("--listen: %w", err)
	}
	defer listener.Close()
	if _, err := farm.Status(ctx); err != nil {
		return orInterrupted(ctx, err)
	}
	board := dashboard.New(farm)
	url := "http://" + listener.Addr().String() + board.Root()
	if c.json {
		c.printJSON(struct {
			URL string `json:"url"`
		}{url})
	} else {
		c.printRow(url)
	}
	if err := c.flush(); err != nil {
		return err
	}
	server := &http.Server{Handler: board, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}
