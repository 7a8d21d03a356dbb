package bucket

import (
	"cmp"
	"net/http"
	"net/url"
	"os"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

const defaultRegion = "us-east-1"

// An endpoint says where requests go, and how they are signed.
type endpoint struct {
	place  cluster.BucketPlace
	region string
	keys   *credentials.Credentials
}

func newEndpoint(place cluster.BucketPlace, region string, keys *credentials.Credentials) endpoint {
	return endpoint{place, cmp.Or(region, regionOf(place), os.Getenv("AWS_REGION"), defaultRegion), keys}
}

// regionOf returns the region that a host of Amazon's names, if any.
func regionOf(place cluster.BucketPlace) string {
	return s3utils.GetRegionFromURL(url.URL{Host: place.Host})
}

// client makes no request.
func (e endpoint) client(via http.RoundTripper) (*minio.Core, error) {
	client, err := minio.NewCore(e.place.Host, &minio.Options{
		Creds: e.keys, Secure: e.place.Secure, Transport: via, Region: e.region,
		MaxRetries: 1, // the throttle repeats requests
	})
	if err != nil {
		return nil, err
	}
	// The library replaces a host of Amazon's by one from its own table of regions, unless it is given one "to
	// accelerate", which it refuses for a bucket with a dot. A host with no region serves only some other regions.
	client.SetS3EnableDualstack(strings.Contains(e.place.Host, ".dualstack."))
	if !strings.Contains(e.place.Name, ".") && (regionOf(e.place) != "" || e.region == defaultRegion) {
		client.SetS3TransferAccelerate(e.place.Host)
	}
	return client, nil
}

// A transportFunc is a function as an http.RoundTripper.
type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }
