package dashboard

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

// SecretHeader is where a sign-on proxy puts its secret.
const SecretHeader = "Quarry-Proxy-Secret"

// An Audience says whom a dashboard answers, and at which path.
type Audience struct {
	root string // it ends with a slash
	// admit answers a request that it does not admit.
	admit func(*Dashboard, http.ResponseWriter, *http.Request) bool
}

// ThisMachine is whoever can reach a loopback address, and knows the fresh secret with which every path begins.
func ThisMachine() Audience {
	secret := rand.Text()
	return Audience{"/" + secret + "/", func(d *Dashboard, w http.ResponseWriter, r *http.Request) bool {
		given, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
		switch {
		case !IsLoopback(r.Host):
			http.Error(w, "Open the address that 'quarry dashboard' printed.", http.StatusForbidden)
		case !isSecret(given, secret):
			d.signIn(w, r, secret)
		default:
			return true
		}
		return false
	}}
}

// Proxy is whoever a sign-on proxy passes on from an address. The proxy proves itself by the secret or, if that is
// empty, by a client certificate that the server has verified. No header with a user's name is read.
func Proxy(address *url.URL, secret string) Audience {
	return Audience{address.Path, func(_ *Dashboard, w http.ResponseWriter, r *http.Request) bool {
		proved := r.TLS != nil && len(r.TLS.VerifiedChains) > 0
		if secret != "" {
			proved = isSecret(r.Header.Get(SecretHeader), secret)
		}
		switch {
		case !proved:
			http.Error(w, "This dashboard answers only its sign-on proxy.", http.StatusForbidden)
		case withoutDefaultPort(r.Host, address.Scheme) != withoutDefaultPort(address.Host, address.Scheme):
			http.Error(w, "The proxy must pass on the Host "+address.Host+".", http.StatusMisdirectedRequest)
		default:
			return true
		}
		return false
	}}
}

func withoutDefaultPort(host, scheme string) string {
	return strings.TrimSuffix(strings.ToLower(host), map[string]string{"http": ":80", "https": ":443"}[scheme])
}

// isSecret takes as long whatever the text is.
func isSecret(text, secret string) bool {
	a, b := sha256.Sum256([]byte(text)), sha256.Sum256([]byte(secret))
	return subtle.ConstantTimeCompare(a[:], b[:]) == 1
}

// IsLoopback says whether a host, with or without a port, can only be this machine.
func IsLoopback(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	address, err := netip.ParseAddr(name)
	return name == "localhost" || err == nil && address.IsLoopback()
}
