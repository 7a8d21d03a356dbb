package vendoring

// This file writes entries of npm's cache, for packages whose URL the lock file leaves out.
// For those, npm first asks its registry for the URL, and then looks that up in the cache's index.

import (
	"cmp"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path"
	"strings"
)

const npmCacheDir = "_cacache"

type object = map[string]any

// writeNpmAnswers records what a registry would answer for some versions of one package, but for their tarballs.
func writeNpmAnswers(dir, registry string, packages []npmPackage) (err error) {
	registry = strings.TrimRight(registry, "/") + "/"
	name, versions := packages[0].Name, object{}
	for _, p := range packages {
		url := registry + p.tarball()
		versions[p.Version] = object{
			"name": name, "version": p.Version, "dist": object{"tarball": url, "integrity": p.Integrity},
		}
		err = cmp.Or(err, writeNpmIndex(dir, url, p.Integrity, "*/*"))
	}
	text, _ := json.Marshal(object{"name": name, "versions": versions}) // it has only strings
	sum := sha512.Sum512(text)
	url, integrity := registry+strings.Replace(name, "/", "%2f", 1), "sha512-"+base64.StdEncoding.EncodeToString(sum[:])
	// npm asks for the whole document or for a short one, by its release and its settings.
	const whole, short = "application/json", "application/vnd.npm.install-v1+json; q=1.0, application/json; q=0.8, */*"
	return cmp.Or(err, writeNpmIndex(dir, url, integrity, whole, short),
		writeFile(path.Join(dir, spread("content-v2/sha512", sum[:])), text))
}

// writeNpmIndex records what a URL answers to a request with any of these values of the header Accept.
func writeNpmIndex(dir, url, integrity string, accepts ...string) error {
	key := "make-fetch-happen:request-cache:" + url
	var lines []byte
	for _, accept := range accepts {
		entry, _ := json.Marshal(object{"key": key, "integrity": integrity, "time": 1, "metadata": object{ // as above
			"url": url, "reqHeaders": object{"accept": accept}, "resHeaders": object{}, "options": object{"compress": true},
		}})
		lines = fmt.Appendf(lines, "\n%x\t%s", sha1.Sum(entry), entry)
	}
	sum := sha256.Sum256([]byte(key))
	return writeFile(path.Join(dir, spread("index-v5", sum[:])), lines)
}

// spread returns the path that the cache gives to a hash.
func spread(dir string, hash []byte) string {
	sum := hex.EncodeToString(hash)
	return path.Join(dir, sum[:2], sum[2:4], sum[4:])
}

func writeFile(name string, data []byte) error {
	return cmp.Or(os.MkdirAll(path.Dir(name), 0o777), os.WriteFile(name, data, 0o666))
}
