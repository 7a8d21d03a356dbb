package bucket

// This file has the requests about any object. None of them takes an error for an answer.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/minio/minio-go/v7"

	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

var errNoLength = errors.New("the bucket's answer has no Content-Length")

func isAbsent(err error) bool { return minio.ToErrorResponse(err).Code == minio.NoSuchKey }

func (s *Store) put(ctx context.Context, key string, data []byte, sum content.Digest) error {
	var written minio.UploadInfo
	err := s.writing.do(ctx, func() (err error) {
		written, err = s.putOnce(ctx, key, data, sum, nil)
		return err
	})
	return cmp.Or(err, s.distrust(expiryOf(written)))
}

// putOnce sends the SHA-256 of data too, for the bucket to check.
func (s *Store) putOnce(
	ctx context.Context, key string, data []byte, sum content.Digest, fields map[string]string,
) (minio.UploadInfo, error) {
	options := minio.PutObjectOptions{UserMetadata: fields, DisableContentSha256: true} // the sum is given, not streamed
	info, err := s.s3.PutObject(ctx, s.place.Name, key, bytes.NewReader(data), int64(len(data)), "", sum.Hex(), options)
	if err == nil && info.ETag == "" {
		err = errors.New("the answer to a write has no ETag, so it is not a bucket's")
	}
	if err != nil {
		s.writeFailed.Store(true)
	}
	return info, err
}

// A measure returns an object's length, or -1.
type measure func(ctx context.Context, key string) (int64, error)

// length is a measure whose -1 is only likely: the 404 of a HEAD does not say who sent it.
func (s *Store) length(ctx context.Context, key string) (int64, error) {
	return s.lengthBy(ctx, func() (minio.ObjectInfo, error) {
		return s.s3.StatObject(ctx, s.place.Name, key, minio.StatObjectOptions{})
	})
}

// shows reports whether an object that any node can write again is likely there. One that cannot be read is not.
func (s *Store) shows(ctx context.Context, key string) (bool, error) {
	length, err := s.length(ctx, key)
	if errors.Is(err, storage.ErrUnread) {
		return false, nil
	}
	return length >= 0, err
}

// sureLength is length by a GET, whose 404 is the bucket's own word. It costs more if the object is there.
func (s *Store) sureLength(ctx context.Context, key string) (int64, error) {
	return s.lengthBy(ctx, func() (minio.ObjectInfo, error) {
		body, info, _, err := s.s3.GetObject(ctx, s.place.Name, key, minio.GetObjectOptions{})
		if err != nil {
			return info, err
		}
		return info, body.Close()
	})
}

func (s *Store) lengthBy(ctx context.Context, request func() (minio.ObjectInfo, error)) (int64, error) {
	var info minio.ObjectInfo
	err := s.readObject(ctx, func() (err error) {
		info, err = request()
		return err
	})
	switch {
	case isAbsent(err):
		return -1, nil
	case err != nil:
		return -1, err
	case info.Size < 0:
		return -1, errNoLength
	}
	return info.Size, nil
}

// remove deletes objects, a page at a time. One that is gone already is no failure.
func (s *Store) remove(ctx context.Context, keys ...string) (err error) {
	for page := range slices.Chunk(keys, pageKeys) {
		err = cmp.Or(err, s.writing.do(ctx, func() error { return s.removeOnce(ctx, page) }))
	}
	return err
}

func (s *Store) removeOnce(ctx context.Context, keys []string) error {
	objects := make([]minio.ObjectInfo, len(keys))
	for i, key := range keys {
		objects[i].Key = key
	}
	results, err := s.s3.RemoveObjectsWithIter(ctx, s.place.Name, slices.Values(objects), minio.RemoveObjectsOptions{})
	if err != nil {
		return err
	}
	for result := range results {
		if !isAbsent(result.Err) {
			err = cmp.Or(err, result.Err)
		}
	}
	return cmp.Or(err, ctx.Err())
}
