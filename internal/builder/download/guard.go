package download

import (
	"errors"
	"net/http"
	"slices"

	"github.com/quarrylabs/quarry/internal/mirror"
	"github.com/quarrylabs/quarry/internal/step"
)

var errNotAllowed = errors.New(step.NotAllowed)

// A Credential is sent with each request below its prefix, and with no other.
type Credential struct {
	Prefix        mirror.Prefix
	Authorization string // the value of that header
}

// A guard stands between a client and the network. Every request passes it, a redirected one too.
type guard struct {
	next        http.RoundTripper
	allowed     []mirror.Prefix
	credentials []Credential // the narrowest first
	sent        int
	last        *http.Request
}

func (g *guard) RoundTrip(request *http.Request) (*http.Response, error) {
	g.sent, g.last = g.sent+1, request
	if !slices.ContainsFunc(g.allowed, func(p mirror.Prefix) bool { return p.Holds(request.URL) }) {
		return nil, errNotAllowed
	}
	// The client copies headers to a redirected request, so it must never see this one.
	request = request.Clone(request.Context())
	request.Header.Del("Referer")
	if i := slices.IndexFunc(g.credentials, func(c Credential) bool { return c.Prefix.Holds(request.URL) }); i >= 0 {
		request.Header.Set("Authorization", g.credentials[i].Authorization)
	}
	return g.next.RoundTrip(request)
}

// redirection names the server of a redirected request. The rest of its URL may be a signature that grants access.
func (g *guard) redirection() string {
	if g.sent < 2 {
		return ""
	}
	return "redirected to " + g.last.URL.Scheme + "://" + g.last.URL.Host + ": "
}
