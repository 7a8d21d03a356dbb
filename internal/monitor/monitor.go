// Package monitor serves a node's Prometheus metrics and health endpoints over plain HTTP.
//
// Nothing is measured until it is asked for, apart from a few counters. The endpoints
// need no credential, so no label holds a user's text, and every label has few values.
package monitor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/rpc"
)

const (
	// reportPatience keeps a stuck part of a node from hiding the metrics of the rest.
	reportPatience = 3 * time.Second
	callerPatience = 10 * time.Second
	idlePatience   = 5 * time.Minute
	maxScrapes     = 8
)

// ErrAddress reports an address that cannot be bound.
var ErrAddress = errors.New(`setting "monitor"`)

// A Subject is the part of a node that is particular to its role.
type Subject interface {
	// Unready says why the node cannot do its work now, or "" if it can.
	Unready() string
	// Report adds the node's present figures to a scrape.
	Report(context.Context, Scrape)
}

// A Monitor says that its node is live from Start on, and ready only after Watch.
type Monitor struct {
	config   *cluster.NodeConfig
	registry *prometheus.Registry
	server   *http.Server
	subject  atomic.Pointer[Subject]
}

// Start serves at the node's "monitor" address, if it has one, until Close.
func Start(config *cluster.NodeConfig) (*Monitor, error) {
	m := &Monitor{config: config, registry: prometheus.NewRegistry()}
	m.server = &http.Server{Handler: m.routes(), ReadTimeout: callerPatience, WriteTimeout: callerPatience, IdleTimeout: idlePatience}
	if config.Monitor == "" {
		return m, nil
	}
	listener, err := cluster.Listen(config.Monitor)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrAddress, err)
	}
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), reporter(m.report))
	m.registry.MustRegister(loopsBusy)
	slog.Info("serving metrics", "url", "http://"+listener.Addr().String()+"/metrics")
	go func() { _ = m.server.Serve(listener) }() // It ends with Close.
	return m, nil
}

// Watch takes the node once it has started, and the metrics that it keeps as it goes.
func (m *Monitor) Watch(subject Subject, kept ...prometheus.Collector) {
	m.registry.MustRegister(kept...)
	m.subject.Store(&subject)
}

// Close stops serving.
func (m *Monitor) Close() { _ = m.server.Close() }

func (m *Monitor) routes() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes}))
	mux.HandleFunc("GET /live", func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprintln(w, "live") })
	mux.HandleFunc("GET /ready", func(w http.ResponseWriter, _ *http.Request) {
		if why := m.unready(); why != "" {
			http.Error(w, "not ready: "+why, http.StatusServiceUnavailable)
		} else {
			_, _ = fmt.Fprintln(w, "ready")
		}
	})
	return mux
}

func (m *Monitor) unready() string {
	if !rpc.HasRoom() {
		return "it has no room for more connections: raise its limit on open files"
	}
	if subject := m.subject.Load(); subject != nil {
		return (*subject).Unready()
	}
	return "it is starting"
}

func (m *Monitor) report(scrape Scrape) {
	m.reportNode(scrape)
	if subject := m.subject.Load(); subject != nil {
		ctx, cancel := context.WithTimeout(context.Background(), reportPatience)
		defer cancel()
		(*subject).Report(ctx, scrape)
	}
}
