// Package mirror decides which URLs a fetch may ask for. It does no I/O.
package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"path"
	"strings"

	"github.com/quarrylabs/quarry/internal/lazy"
)

// Limits that keep a lease small, since each fetch's has its URLs and all prefixes.
const (
	MaxURLs     = 16
	MaxPrefixes = 256
	MaxURLBytes = 4096
)

var defaultPorts = map[string]string{"http": "80", "https": "443"}

// ParseURL reads a URL that a fetch could ask for. Its error does not repeat the text, which may hold a password.
func ParseURL(text string) (*url.URL, error) {
	u, err := url.Parse(text)
	switch {
	case len(text) > MaxURLBytes:
		return nil, fmt.Errorf("it is longer than %d bytes", MaxURLBytes)
	case err != nil || defaultPorts[u.Scheme] == "" || u.Hostname() == "":
		return nil, errors.New(`it is not a URL that begins with "https://" or "http://" and a host`)
	case u.User != nil:
		return nil, errors.New(`it holds a user or a password, which belong under "mirrors" in each builder's file`)
	}
	return u, nil
}

// A Prefix stands for the URLs of one server that lie at or below one path.
type Prefix struct{ base *url.URL }

// ParsePrefix reads a Prefix. A slash at its end makes no difference.
func ParsePrefix(text string) (Prefix, error) {
	u, err := ParseURL(text)
	switch {
	case err != nil:
		return Prefix{}, err
	case strings.ContainsAny(text, "?#") || strings.Contains(u.Host, "*"):
		return Prefix{}, errors.New("a prefix has no query, fragment or wildcard")
	case resolve(u.Path) != cmp.Or(strings.TrimSuffix(u.Path, "/"), "/"):
		return Prefix{}, errors.New("its path is not in its shortest form")
	}
	return Prefix{u}, nil
}

// ParsePrefixes reads a list. Its error gives the place of a bad one.
func ParsePrefixes(texts []string) ([]Prefix, error) {
	if len(texts) > MaxPrefixes {
		return nil, fmt.Errorf("there may be at most %d prefixes", MaxPrefixes)
	}
	prefixes := make([]Prefix, len(texts))
	for i, text := range texts {
		var err error
		if prefixes[i], err = ParsePrefix(text); err != nil {
			return nil, fmt.Errorf("prefix %d of %d is bad: %w", i+1, len(texts), err)
		}
	}
	return prefixes, nil
}

// Server returns what all URLs of one server have in common: the scheme, the host and the port.
func Server(u *url.URL) string {
	return fmt.Sprintf("%s %s %s", u.Scheme, strings.ToLower(u.Hostname()), cmp.Or(u.Port(), defaultPorts[u.Scheme]))
}

// Depth orders prefixes that hold the same URL: the narrower one has the greater.
func (p Prefix) Depth() int { return len(resolve(p.base.Path)) }

// Holds reports whether u lies at or below p by whole segments. Servers differ in how often they decode a path
// before they resolve its dots, so that must be so after each number of times.
func (p Prefix) Holds(u *url.URL) bool {
	if u.User != nil || u.Opaque != "" || Server(u) != Server(p.base) {
		return false
	}
	asked, base := u.EscapedPath(), p.base.EscapedPath()
	for isBelow(asked, base) && isBelow(resolve(asked), resolve(base)) {
		decoded := unescape(asked)
		if decoded == asked {
			return !climbsUnclearly(u.EscapedPath(), decoded)
		}
		asked, base = decoded, unescape(base)
	}
	return false
}

// climbsUnclearly reports whether a path has the segment "..", and servers differ on what its segments are.
// Some take a backslash or an escaped slash for a slash, and Java's drop what follows a semicolon.
func climbsUnclearly(sent, decoded string) bool {
	isUnclear := strings.ContainsAny(decoded, `;\`) || strings.Count(decoded, "/") != strings.Count(sent, "/")
	return isUnclear && climb().MatchString(decoded)
}

func isBelow(inner, outer string) bool {
	return strings.HasPrefix(inner+"/", strings.TrimSuffix(outer, "/")+"/")
}

var (
	escape = lazy.Regexp(`%[0-9a-fA-F]{2}`)
	climb  = lazy.Regexp(`[/\\]\.\.([/\\;]|$)`)
)

// unescape leaves a percent sign that begins no escape as it is.
func unescape(text string) string {
	return escape().ReplaceAllStringFunc(text, func(one string) string {
		decoded, _ := url.PathUnescape(one) // it is well formed
		return decoded
	})
}

func resolve(asked string) string { return path.Clean("/" + asked) }
