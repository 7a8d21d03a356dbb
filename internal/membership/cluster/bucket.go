package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"path"
	"path/filepath"
	"strings"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// A Bucket is the S3 bucket in which every cache node of a cluster keeps its blobs.
// The zero value means that each uses its own disk.
type Bucket struct {
	// URL is https://HOST[:PORT]/BUCKET[/PREFIX], or the same with http. At Amazon, the host may name the bucket.
	URL    string `json:"url"`
	Region string `json:"region,omitempty"`
	// CredentialsFile is in the format of ~/.aws/credentials. Without it, the usual environment and files count.
	CredentialsFile string `json:"credentials_file,omitempty"`
}

// A BucketPlace is a Bucket's URL, taken apart.
type BucketPlace struct {
	Secure             bool
	Host, Name, Prefix string
}

// Path returns the name and the prefix, which are the same through any endpoint.
func (p BucketPlace) Path() string { return path.Join(p.Name, p.Prefix) }

// Continues reports whether p has the objects that were put in was. That may have named the bucket in its host.
func (p BucketPlace) Continues(was BucketPlace) bool {
	return p.Path() == was.Path() || was.Host == p.Name+"."+p.Host && was.Path() == p.Prefix
}

// amazonBucketHost matches BUCKET.ENDPOINT. Of any other host, only the server knows whether it names a bucket.
var amazonBucketHost = lazy.Regexp(
	`^(.+)\.(s3(?:-fips)?(?:\.dualstack)?(?:[.-][a-z]{2,4}(?:-[a-z]+)+-\d+)?\.amazonaws\.com(?:\.cn)?(?::\d+)?)$`)

// Place checks the settings. Its errors never quote the URL, in which someone may have put a key.
func (b Bucket) Place() (BucketPlace, error) {
	parsed, err := url.Parse(b.URL)
	if err != nil || parsed.Scheme != "https" && parsed.Scheme != "http" || parsed.Hostname() == "" {
		return BucketPlace{}, errors.New("the URL must be https://HOST[:PORT]/BUCKET[/PREFIX], or the same with http")
	}
	name, prefix, _ := strings.Cut(strings.Trim(path.Clean("/"+parsed.Path), "/"), "/")
	host := parsed.Host
	if parts := amazonBucketHost().FindStringSubmatch(strings.ToLower(host)); parts != nil {
		host, name, prefix = parts[2], parts[1], path.Join(name, prefix)
	}
	switch {
	case parsed.User != nil || parsed.RawQuery != "" || parsed.Fragment != "":
		return BucketPlace{}, errors.New("the URL may have no user, query or fragment: keys go in the environment or a credentials file")
	case name == "":
		return BucketPlace{}, errors.New("the URL has no bucket's name after its host")
	case b.CredentialsFile != "" && !filepath.IsAbs(b.CredentialsFile):
		return BucketPlace{}, fmt.Errorf("the credentials file %q is not an absolute path", b.CredentialsFile)
	}
	return BucketPlace{Secure: parsed.Scheme == "https", Host: host, Name: name, Prefix: prefix}, nil
}

// BadBucket names the setting in an error that only using the bucket could show.
func BadBucket(err error) error { return badSetting("bucket", err) }

// CheckSameBucket compares the paths of two cache nodes' buckets. A node without one has "".
func CheckSameBucket(node, path, other, otherPath string) error {
	if path == otherPath {
		return nil
	}
	return BadBucket(fmt.Errorf("all cache nodes need the same, but %s has %s and %s has %s", node, cmp.Or(path, "none"), other, cmp.Or(otherPath, "none")))
}

func (c *NodeConfig) validateBucket() error {
	if c.Bucket == (Bucket{}) {
		return nil
	}
	if c.Role != trust.RoleCache {
		return errors.New("only a cache node uses one")
	}
	_, err := c.Bucket.Place()
	return err
}
