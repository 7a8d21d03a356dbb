// Package dashboard shows a cluster in a browser. It is a client, and learns only what its credential lets it.
// It runs on a user's machine, or for the whole company behind a sign-on proxy.
//
// Its guards:
//   - On a user's machine, every path starts with a secret, which keeps out other local users and other sites.
//     A cookie would not do, since browsers send it to every port of a host.
//   - Behind a proxy, each request must prove that it comes from the proxy.
//   - The Host must be a loopback name or the proxy's, against DNS rebinding.
//   - No request changes anything.
//   - Users' text is escaped by html/template or set as textContent, and the content
//     security policy allows no script or style but the embedded files.
//   - Users' files are served as plain text or as attachments, in a sandbox (files.go).
//
// A browser opens only six connections to one host, so no request waits for news: pages poll.
// All tabs share each answer (questions.go) and each live log (follower.go), so more tabs cost the cluster nothing.
package dashboard

import (
	"bytes"
	"embed"
	"encoding/json"
	"errors"
	"html/template"
	"net/http"
	"strings"

	"github.com/maypok86/otter/v2"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/safe"
)

//go:embed assets pages
var files embed.FS

const securityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"form-action 'self'; base-uri 'none'; frame-ancestors 'none'"

// A Dashboard is an http.Handler.
type Dashboard struct {
	farm      *client.Client
	ask       questions
	followers *otter.Cache[stepName, *follower]
	audience  Audience
	templates *template.Template
	routes    http.Handler
}

// New returns a dashboard that answers only that audience.
func New(farm *client.Client, audience Audience) *Dashboard {
	farm.ReportCacheAtOnce()
	d := &Dashboard{farm: farm, ask: newQuestions(farm), followers: newFollowers(), audience: audience}
	d.templates = template.Must(template.New("").Funcs(formats()).Funcs(template.FuncMap{"root": d.Root}).ParseFS(files, "pages/*.html"))
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", page(d, "Builds", "builds", led(d.builds)))
	mux.Handle("GET /builds/{id}", ofBuild(page(d, "Builds", "build", led(d.build))))
	mux.Handle("GET /builds/{id}/listing", ofBuild(page(d, "Builds", "listing", led(d.listing))))
	mux.Handle("GET /builds/{id}/step", ofBuild(page(d, "Builds", "step", led(d.step))))
	mux.Handle("GET /compare", page(d, "Builds", "compare", led(d.compare)))
	mux.Handle("GET /queue", page(d, "Queue", "queue", led(queue)))
	mux.Handle("GET /usage", page(d, "Usage", "usage", led(d.usage)))
	mux.Handle("GET /builders", page(d, "Builders", "builders", led(builders)))
	mux.Handle("GET /caches", page(d, "Caches", "caches", caches))
	mux.Handle("GET /conflicts", page(d, "Conflicts", "conflicts", led(d.conflicts)))
	mux.Handle("GET /health", page(d, "Health", "health", func(*http.Request, *health) (struct{}, error) { return struct{}{}, nil }))
	mux.Handle("GET /builds/{id}/timeline", ofBuild(data(d, d.timeline)))
	mux.Handle("GET /builds/{id}/tail", ofBuild(data(d, d.tail)))
	mux.Handle("GET /builds/{id}/log", ofBuild(d.log))
	mux.Handle("GET /directory", page(d, "Builds", "directory", d.directory))
	mux.HandleFunc("GET /text", d.text)
	mux.HandleFunc("GET /file", d.download)
	mux.Handle("GET /assets/{file}", http.FileServerFS(files))
	d.routes = http.StripPrefix(strings.TrimSuffix(d.Root(), "/"), mux)
	return d
}

// Root returns the path of the first page.
func (d *Dashboard) Root() string { return d.audience.root }

func (d *Dashboard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	header := w.Header()
	header.Set("Content-Security-Policy", securityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-store")
	switch {
	case !d.audience.admit(d, w, r):
	case r.URL.Path+"/" == d.Root():
		http.Redirect(w, r, d.Root(), http.StatusFound)
	default:
		d.routes.ServeHTTP(w, r)
	}
}

// ofBuild refuses a path whose id could not be sent to the leader.
func ofBuild(serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := client.CheckID(r.PathValue("id")); err != nil {
			http.Error(w, reasonOf(err), http.StatusNotFound)
			return
		}
		serve(w, r)
	}
}

// A frame is what a page's template gets: its own view, and the warnings that head every page.
type frame[View any] struct {
	Section string
	Alerts  []alert
	View    View
}

// Title names the page's tab.
func (f frame[View]) Title() string {
	if view, ok := any(f.View).(interface{ tabTitle() string }); ok {
		return view.tabTitle()
	}
	return f.Section
}

// page fills the template of that name with what load returns.
func page[View any](d *Dashboard, section, name string, load func(*http.Request, *health) (View, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var html bytes.Buffer
		code, now := http.StatusOK, d.health()
		view, err := load(r, now)
		if err == nil {
			err = d.templates.ExecuteTemplate(&html, name+".html", frame[View]{section, now.alerts(), view})
		}
		if err != nil {
			html.Reset()
			code = statusOf(err)
			failure := errorView{reasonOf(err), code == http.StatusServiceUnavailable}
			_ = d.templates.ExecuteTemplate(&html, "error.html", frame[errorView]{section, now.alerts(), failure}) // it cannot fail
		}
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.WriteHeader(code)
		_, _ = html.WriteTo(w)
	}
}

// led is for a page that needs the leader. Without one it fails at once, and holds none of the browser's few connections.
func led[View any](load func(*http.Request, *health) (View, error)) func(*http.Request, *health) (View, error) {
	return func(r *http.Request, now *health) (view View, err error) {
		if now.err != nil {
			return view, now.err
		}
		return load(r, now)
	}
}

// data serves what load returns as JSON, for a page's scripts.
func data[Value any](d *Dashboard, load func(*http.Request, *health) (Value, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		value, err := led(load)(r, d.health())
		if err != nil {
			http.Error(w, reasonOf(err), statusOf(err))
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(value) // the browser has gone
	}
}

type errorView struct {
	Message string
	Passing bool // so the page asks again
}

func isBadInput(err error) bool {
	_, bad := errors.AsType[*client.InputError](err)
	return bad
}

func isRefusal(err error) bool {
	return errors.Is(err, client.ErrNotAllowed) || errors.Is(err, failover.ErrRefused)
}

// A requestError is the dashboard's own refusal.
type requestError struct {
	status int
	text   string
}

func (e *requestError) Error() string { return e.text }

// isPassing reports whether asking again may help.
func isPassing(err error) bool { return statusOf(err) == http.StatusServiceUnavailable }

func statusOf(err error) int {
	if refusal, own := errors.AsType[*requestError](err); own {
		return refusal.status
	} else if _, gone := errors.AsType[*content.MissingError](err); gone || isBadInput(err) {
		return http.StatusNotFound
	} else if isRefusal(err) {
		return http.StatusForbidden
	}
	return http.StatusServiceUnavailable
}

func reasonOf(err error) string { return safe.Text(shorten(err.Error())) }
