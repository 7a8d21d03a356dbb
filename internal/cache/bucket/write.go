package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"

	"github.com/minio/minio-go/v7"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

// partBytes is above S3's least for a part, 5 MiB, and keeps the largest blob under its most parts, 10,000.
const partBytes = 4 * frameBytes

// Write implements storage.Store.
func (s *Store) Write(ctx context.Context, blobs []storage.Blob, _ storage.Priority) error {
	err := each(ctx, len(blobs), func(ctx context.Context, i int) error {
		plain, err := blobs[i].Plain(new([]byte))
		if err != nil {
			return err
		}
		return s.writeSmall(ctx, storage.Blob{Digest: blobs[i].Digest, Data: plain, Stamp: blobs[i].Stamp})
	})
	if err != nil {
		return err
	}
	return s.checkAnchor(ctx)
}

func (s *Store) writeSmall(ctx context.Context, blob storage.Blob) error {
	if err := s.Ready(); err != nil {
		return err
	}
	if err := s.cover(ctx, blob.Stamp); err != nil {
		return err
	}
	o := object{s.generationOf(blob.Stamp), blob.Digest}
	_, err, _ := s.writes.Do(s.blobKey(o), func() (any, error) { return nil, s.put(ctx, s.blobKey(o), blob.Data, blob.Digest) })
	if err == nil {
		s.sawWhole(ctx, o, int64(len(blob.Data)))
	}
	return err
}

// ensure writes an empty object, unless it is there. Writes of one key must be few: SeaweedFS takes them in slow
// turns, so that a crowd of them outlasts its callers' patience.
func (s *Store) ensure(ctx context.Context, key string) error {
	_, err, _ := s.writes.Do(key, func() (any, error) {
		there, err := s.shows(ctx, key)
		if !there && err == nil {
			err = s.put(ctx, key, nil, content.Empty.Digest)
		}
		return nil, err
	})
	return err
}

// saveMarks shares its work with the other nodes: all have the same marks, each in an order of its own.
func (s *Store) saveMarks(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, checkPatience)
	defer cancel()
	trees := s.unsavedMarks()
	return each(ctx, len(trees), func(ctx context.Context, i int) error {
		err := s.ensure(ctx, s.markKey(trees[i]))
		if err == nil {
			s.sawMark(trees[i])
		}
		return err
	})
}

// WriteLarge implements storage.Store. It holds one part in memory.
func (s *Store) WriteLarge(ctx context.Context, ref content.Ref, stamp content.Period, _ storage.Priority, fill func(chunk.Writer) error) error {
	if !chunk.Large(ref.Size) || ref.Size > content.MaxBlobBytes {
		return storage.ErrMismatch
	}
	o := object{s.generationOf(stamp), ref.Digest}
	if err := s.Ready(); err != nil {
		return err
	}
	if err := s.cover(ctx, stamp); err != nil {
		return err
	}
	if size, err := s.verify(ctx, o, s.length); size == ref.Size || err != nil && !errors.Is(err, storage.ErrUnread) {
		return err
	}
	u := &upload{
		store: s, ctx: ctx, ref: ref, key: s.blobKey(o), hash: sha256.New(),
		part: make([]byte, 0, min(partBytes, objectLength(ref.Size))),
	}
	err := fill(u)
	if err == nil {
		err = u.finish()
	}
	if err != nil {
		s.writeFailed.Store(true)
		u.abort()
		return err
	}
	s.sawWhole(ctx, o, ref.Size)
	return s.checkAnchor(ctx)
}

// An upload frames a large blob, and sends it in parts if it has more than one.
type upload struct {
	store   *Store
	ctx     context.Context
	ref     content.Ref
	key     string
	hash    hash.Hash
	written int64
	part    []byte
	plain   []byte // room for one chunk
	id      string // of the multipart upload, once there is one
	sent    []minio.CompletePart
}

func (u *upload) Write(data []byte) (int, error) {
	if int64(len(data)) > u.ref.Size-u.written {
		return 0, storage.ErrMismatch
	}
	u.hash.Write(data)
	for rest := data; len(rest) > 0; {
		if len(u.part) == partBytes {
			if err := u.sendPart(); err != nil {
				return 0, err
			}
		}
		index := u.written / chunk.Bytes
		length := chunk.Length(u.ref.Size, index)
		lacking := length - int(u.written%chunk.Bytes)
		taken := min(lacking, len(rest))
		u.part, rest, u.written = append(u.part, rest[:taken]...), rest[taken:], u.written+int64(taken)
		if taken == lacking {
			u.part = binary.BigEndian.AppendUint32(u.part, checksum(u.ref.Digest, index, u.part[len(u.part)-length:]))
		}
	}
	return len(data), nil
}

// WritePacked implements chunk.Writer. Objects are plain, since their lengths give their blobs' sizes.
func (u *upload) WritePacked(packed []byte) error {
	plain, err := chunk.Unpack(packed, chunk.Length(u.ref.Size, u.written/chunk.Bytes), &u.plain)
	if err != nil {
		return storage.ErrMismatch
	}
	_, err = u.Write(plain)
	return err
}

func (u *upload) sendPart() error {
	options := minio.PutObjectPartOptions{Sha256Hex: content.Sum(u.part).Hex(), DisableContentSha256: true}
	err := u.addPart(func(number int) (string, error) {
		part, err := u.store.s3.PutObjectPart(u.ctx, u.store.place.Name, u.key, u.id, number, bytes.NewReader(u.part), int64(len(u.part)), options)
		return part.ETag, err
	})
	if err == nil {
		u.part = u.part[:0]
	}
	return err
}

// addPart begins the multipart upload if need be, and has put make its next part.
func (u *upload) addPart(put func(number int) (etag string, err error)) error {
	return u.store.writing.do(u.ctx, func() (err error) {
		if u.id == "" {
			if u.id, err = u.store.s3.NewMultipartUpload(u.ctx, u.store.place.Name, u.key, minio.PutObjectOptions{}); err != nil {
				return err
			}
		}
		part := minio.CompletePart{PartNumber: len(u.sent) + 1}
		if part.ETag, err = put(part.PartNumber); err == nil {
			u.sent = append(u.sent, part)
		}
		return err
	})
}

func (u *upload) finish() error {
	if u.written != u.ref.Size || content.Digest(u.hash.Sum(nil)) != u.ref.Digest {
		return storage.ErrMismatch
	}
	if u.id == "" {
		return u.store.put(u.ctx, u.key, u.part, content.Sum(u.part))
	}
	if err := u.sendPart(); err != nil {
		return err
	}
	return u.complete()
}

func (u *upload) complete() error {
	s := u.store
	var written minio.UploadInfo
	err := s.writing.do(u.ctx, func() (err error) {
		written, err = s.s3.CompleteMultipartUpload(u.ctx, s.place.Name, u.key, u.id, u.sent, minio.PutObjectOptions{})
		return err
	})
	return cmp.Or(err, s.distrust(expiryOf(written)))
}

// abort frees the parts. If it fails they cost only room.
func (u *upload) abort() {
	if u.id != "" {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(u.ctx), checkPatience)
		defer cancel()
		_ = u.store.s3.AbortMultipartUpload(ctx, u.store.place.Name, u.key, u.id)
	}
}
