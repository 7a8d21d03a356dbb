// Package bucket keeps blobs in an S3 bucket, which all of a cluster's cache nodes share.
//
// Under the prefix, "format" carries the layout's version, and each folder "periods/CLUSTER-PERIOD" is a
// generation. In one, "blobs/DIGEST" is a blob (see layout.go), and an empty "marks/DIGEST" says that a tree is whole.
//
// Invariants:
//   - No object becomes visible before its SHA-256 was checked, so writers of one key never
//     differ, and need no lock. A write returns only once the bucket has confirmed it.
//   - To stamp a blob is to have a copy in that period's generation, and collection deletes only generations
//     before the horizon. So the two never touch the same key, however long a request is delayed.
//   - No byte is returned unless its checksum matches. A bad object is a missing blob until it is overwritten.
//   - A reader hears "missing" only from a bucket that has just shown its "format" object.
package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/rpc"
)

const (
	formatVersion = "2"
	// Version 1 is version 2 with only unstamped objects.
	unstampedVersion = "1"
	formatField      = "Quarry-Format"
	defaultRegion    = "us-east-1"
	clusterDigits    = 12

	// batchRequests is how many requests one batch has on their way at a time.
	batchRequests = 32

	checkPatience = 10 * time.Second
	checkInterval = 2 * time.Second
)

// A Store is safe for concurrent use.
type Store struct {
	memory
	s3               *minio.Core
	reading, writing *throttle // a bucket limits each by itself
	place            cluster.BucketPlace
	cluster          string
	copyBytes        int64              // of one request
	period           atomic.Uint32      // the latest that it has heard of, as a guess of where blobs are
	writes           singleflight.Group // of small blobs, by key
	unhealthy        atomic.Bool
	// writeFailed makes the next check write too: a bucket past its quota still answers reads.
	writeFailed atomic.Bool
}

var _ storage.Store = (*Store)(nil)

// Open checks that the bucket can be read and written. Run must follow. Periods mean
// something only within one cluster, which authority tells from any other on the same prefix.
func Open(ctx context.Context, settings cluster.Bucket, authority string) (*Store, error) {
	place, err := settings.Place()
	if err != nil {
		return nil, err
	}
	keys, err := findKeys(settings.CredentialsFile)
	if err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(place.Secure)
	if err != nil {
		return nil, err
	}
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, transport.TLSHandshakeTimeout)
		defer cancel()
		conn, err := rpc.DialContext(ctx, network, address) // which passes over a silent name server
		if err == nil {
			rpc.LimitUnsent(conn) // or else megabytes would leave with no sign of progress
		}
		return conn, err
	}
	transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost = 2*maxWindow, 2*maxWindow
	s := &Store{place: place, copyBytes: maxCopyBytes, reading: newThrottle(), writing: newThrottle(), cluster: content.Sum([]byte(strings.TrimSpace(authority))).Hex()[:clusterDigits]}
	s.seen, s.marks = newRecent[content.Digest, sighting](), newRecent[content.Stamp, bool]()
	s.s3, err = minio.NewCore(place.Host, &minio.Options{
		Creds: keys, Secure: place.Secure, Transport: watchedTransport{transport}, MaxRetries: 1, // the throttle repeats requests
		Region: cmp.Or(settings.Region, os.Getenv("AWS_REGION"), defaultRegion),
	})
	if err == nil {
		err = s.checkFormat(ctx, true)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot use %s: %w", settings.URL, err)
	}
	return s, nil
}

// Check returns the error that Open would.
func Check(ctx context.Context, settings cluster.Bucket) error {
	_, err := Open(ctx, settings, "")
	return err
}

// findKeys reads the keys once. It never asks a machine's metadata service.
func findKeys(file string) (*credentials.Credentials, error) {
	source := credentials.NewFileAWSCredentials(file, "")
	if file == "" && os.Getenv("AWS_ACCESS_KEY_ID") != "" {
		source = credentials.NewEnvAWS()
	}
	keys, err := source.GetWithContext(nil)
	if err != nil || keys.AccessKeyID == "" || keys.SecretAccessKey == "" {
		cause := "it has no profile with both keys" // the parser's own error may quote a secret line
		if unreadable, ok := errors.AsType[*os.PathError](err); ok {
			cause = unreadable.Error()
		}
		return nil, fmt.Errorf("no keys: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or give a credentials file (%s)", cause)
	}
	if !keys.Expiration.IsZero() {
		return source, nil // from a profile's credential_process, which is run again in time
	}
	return credentials.NewStaticV4(keys.AccessKeyID, keys.SecretAccessKey, keys.SessionToken), nil
}

// checkFormat proves that the bucket is there. The 404 of a HEAD has no body, so a missing
// object looks just like a missing bucket, or a proxy that has lost its way.
func (s *Store) checkFormat(ctx context.Context, tryWriting bool) error {
	ctx, cancel := context.WithTimeout(ctx, checkPatience)
	defer cancel()
	key := path.Join(s.place.Prefix, "format")
	var info minio.ObjectInfo
	err := s.reading.doFirst(ctx, func() (err error) {
		info, err = s.s3.StatObject(ctx, s.place.Name, key, minio.StatObjectOptions{})
		return err
	})
	switch version := info.UserMetadata[formatField]; {
	case err != nil && !isAbsent(err):
		return err
	case err == nil && version != formatVersion && version != unstampedVersion:
		return fmt.Errorf("its object %q gives the format %q, and this version reads %q", key, version, formatVersion)
	case version == formatVersion && !tryWriting:
		return nil
	}
	return s.writing.doFirst(ctx, s.putter(ctx, key, nil, content.Empty.Digest, map[string]string{formatField: formatVersion}))
}

// Run watches the bucket's health and saves marks, until ctx ends.
func (s *Store) Run(ctx context.Context) {
	for checks := time.Tick(checkInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-checks:
			err := s.checkFormat(ctx, s.writeFailed.Swap(false))
			if err == nil {
				_ = s.saveMarks(ctx) // they stay unsaved, and the next check tries a write
			}
			if was := s.unhealthy.Swap(err != nil); err != nil && !was && ctx.Err() == nil {
				slog.Error("the bucket cannot be used", "error", err)
			} else if err == nil && was {
				slog.Info("the bucket can be used again")
			}
		}
	}
}

// Healthy reports whether the bucket passed its latest check.
func (s *Store) Healthy() bool { return !s.unhealthy.Load() }

// Hear takes word of the present period.
func (s *Store) Hear(period content.Period) { s.period.Store(uint32(period)) }

// Path returns the bucket's name and prefix.
func (s *Store) Path() string { return s.place.Path() }

// Ready implements storage.Store.
func (*Store) Ready() error { return nil }

// Full implements storage.Store. A bucket does not tell.
func (*Store) Full() bool { return false }

func (s *Store) put(ctx context.Context, key string, data []byte, sum content.Digest) error {
	return s.writing.do(ctx, s.putter(ctx, key, data, sum, nil))
}

// putter returns a request that sends the SHA-256 of data too, for the bucket to check.
func (s *Store) putter(ctx context.Context, key string, data []byte, sum content.Digest, fields map[string]string) func() error {
	options := minio.PutObjectOptions{UserMetadata: fields, DisableContentSha256: true} // the sum is not streamed, but given
	return func() error {
		_, err := s.s3.PutObject(ctx, s.place.Name, key, bytes.NewReader(data), int64(len(data)), "", sum.Hex(), options)
		if err != nil {
			s.writeFailed.Store(true)
		}
		return err
	}
}

// length returns an object's length, or -1.
func (s *Store) length(ctx context.Context, key string) (int64, error) {
	var info minio.ObjectInfo
	err := s.reading.do(ctx, func() (err error) {
		info, err = s.s3.StatObject(ctx, s.place.Name, key, minio.StatObjectOptions{})
		return err
	})
	switch {
	case isAbsent(err):
		return -1, nil
	case err != nil:
		return -1, err
	}
	return info.Size, nil
}

func isAbsent(err error) bool { return minio.ToErrorResponse(err).Code == minio.NoSuchKey }

// each makes a batch's requests in parallel, and stops at the first error.
func each(ctx context.Context, count int, do func(ctx context.Context, i int) error) error {
	requests, during := errgroup.WithContext(ctx)
	requests.SetLimit(batchRequests)
	for i := 0; i < count && during.Err() == nil; i++ {
		requests.Go(func() error { return do(during, i) })
	}
	return cmp.Or(requests.Wait(), ctx.Err())
}
