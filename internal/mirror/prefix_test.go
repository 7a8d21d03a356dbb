package mirror

import (
	"net/url"
	"strings"
	"testing"
)

func TestAPrefixHoldsOnlyWhatLiesBelowIt(t *testing.T) {
	for _, written := range []string{"https://mirror.test/npm", "https://Mirror.test:443/npm/"} {
		prefix, err := ParsePrefix(written)
		if err != nil {
			t.Fatal(err)
		}
		for text, want := range map[string]bool{
			"https://mirror.test/npm":                     true,
			"https://MIRROR.test:443/npm/a.tgz?x=../../y": true,
			"https://mirror.test/npm/@scope%2fname/a.tgz": true,
			"https://mirror.test/npm/a/../b":              true,
			"https://mirror.test/npm/100%25/..b":          true,

			"http://mirror.test/npm/a":                  false,
			"https://mirror.test:444/npm/a":             false,
			"https://mirror.test.other.test/npm/a":      false,
			"https://user@mirror.test/npm/a":            false,
			"https://mirror.test/npm-private/a":         false,
			"https://mirror.test/npm%2fa":               false,
			"https://mirror.test/private/../npm/a":      false,
			"https://mirror.test/npm/../private":        false,
			"https://mirror.test/npm/%2e%2E/private":    false,
			"https://mirror.test/npm/..%2fprivate":      false,
			"https://mirror.test/npm/%252e%252e/x":      false,
			"https://mirror.test/npm/..%5cprivate":      false,
			"https://mirror.test/npm/..;x=1/private":    false,
			"https://mirror.test/npm/a%2fb/../../x":     false,
			"https://mirror.test/npm/a//../../x":        false,
			"https://mirror.test/npm/%25/%252e%252e/..": false,

			"https://mirror.test/npm/;a/../private":         false,
			"https://mirror.test/npm/.;/../private":         false,
			"https://mirror.test/npm/a%2fb/%2e%2e/%2e%2e/x": false,
			"https://mirror.test/npm/a%5cb/%2e%2e/%2e%2e/x": false,
		} {
			u, err := url.Parse(text)
			if err != nil {
				t.Fatal(err)
			}
			if got := prefix.Holds(u); got != want {
				t.Errorf("%s holds %s: %v", written, text, got)
			}
		}
	}
}

func TestBadPrefixesAreRefusedWithoutBeingRepeated(t *testing.T) {
	for _, text := range []string{
		"", "mirror.test/", "file:///etc", "https:///a", "https://me:secret@mirror.test/", "https://me:secret@mirror.test/%",
		"https://mirror.test/?secret", "https://mirror.test/#", "https://*.test/", "https://mirror.test/a/..",
	} {
		_, err := ParsePrefixes([]string{"http://[::1]:8080", text})
		if err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q: %v", text, err)
		}
	}
}
