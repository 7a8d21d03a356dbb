package bucket

import (
	"context"
	"errors"
	"iter"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/quarrylabs/quarry/internal/content"
)

// pageKeys is the most that a page of a listing has, and that one request deletes.
const pageKeys = 1000

var errNoNextPage = errors.New("the bucket's listing breaks off, and does not say where it goes on")

// pages lists the keys under a prefix. With the delimiter "/", each folder there stands for all that it holds.
// A page that is refused is asked for again by itself, so a listing of any length comes to its end.
func (s *Store) pages(ctx context.Context, prefix, delimiter string) iter.Seq2[[]string, error] {
	return func(yield func([]string, error) bool) {
		// The library's only call for a single page takes no context.
		client, err := s.endpoint.client(transportFunc(func(request *http.Request) (*http.Response, error) {
			return s.transport.RoundTrip(request.WithContext(ctx))
		}))
		for token := ""; err == nil; {
			var page minio.ListBucketV2Result
			err = s.reading.do(ctx, func() (err error) {
				page, err = client.ListObjectsV2(s.place.Name, prefix, "", token, delimiter, 0)
				return err
			})
			if err != nil {
				break
			}
			if !yield(keysOf(page), nil) || !page.IsTruncated {
				return
			}
			if token = page.NextContinuationToken; token == "" {
				err = errNoNextPage
			}
		}
		yield(nil, err)
	}
}

func keysOf(page minio.ListBucketV2Result) (keys []string) {
	for _, item := range page.Contents {
		keys = append(keys, item.Key)
	}
	for _, folder := range page.CommonPrefixes {
		keys = append(keys, folder.Prefix)
	}
	return keys
}

// list returns the keys of the objects and folders directly in a folder.
func (s *Store) list(ctx context.Context, folder string) (all []string, _ error) {
	for keys, err := range s.pages(ctx, folder, "/") {
		if err != nil {
			return nil, err
		}
		all = append(all, keys...)
	}
	return all, nil
}

// eachBlob lists a generation.
func (s *Store) eachBlob(ctx context.Context, g generation, visit func(content.Digest)) error {
	for keys, err := range s.pages(ctx, s.blobsOf(g), "") {
		if err != nil {
			return err
		}
		for _, key := range keys {
			if digest, ok := digestOf(key, s.blobsOf(g)); ok {
				visit(digest)
			}
		}
	}
	return nil
}

// digestOf returns the digest that names an object in a folder.
func digestOf(key, folder string) (_ content.Digest, ok bool) {
	digest, err := content.ParseDigest("sha256:" + strings.TrimPrefix(key, folder))
	return digest, err == nil
}
