package cluster

import (
	"cmp"
	"fmt"
	"net/url"
	"path"
	"strconv"
	"strings"

	"github.com/quarrylabs/quarry/internal/lazy"
)

// plainAddress has no credential, query or fragment, and nothing that a terminal, a link or a route would need escaped.
var plainAddress = lazy.Regexp(`^https?://[][\w.:-]+(/[\w.~/-]*)?$`)

const maxAddressBytes = 1024

// ParseDashboard reads the address at which people open a shared dashboard. Its path then ends with a slash.
func ParseDashboard(text string) (*url.URL, error) {
	address, err := url.Parse(text)
	if err != nil || address.Hostname() == "" || !plainAddress().MatchString(text) || len(text) > maxAddressBytes {
		return nil, fmt.Errorf("%.80q is not a plain address such as https://quarry.example.com/", text)
	}
	if _, err := strconv.ParseUint(cmp.Or(address.Port(), "0"), 10, 16); err != nil {
		return nil, fmt.Errorf("%.80q has a port above 65535", text)
	}
	address.Host = strings.ToLower(address.Host)
	address.Path = strings.TrimSuffix(path.Clean("/"+address.Path), "/") + "/"
	return address, nil
}
