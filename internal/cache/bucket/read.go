package bucket

import (
	"context"
	"errors"
	"io"
	"log/slog"

	"github.com/minio/minio-go/v7"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
)

// Read implements storage.Store.
func (s *Store) Read(ctx context.Context, refs []content.Ref, index int64) ([][]byte, error) {
	chunks, digests := make([][]byte, len(refs)), make([]content.Digest, len(refs))
	for i, ref := range refs {
		digests[i] = ref.Digest
	}
	fetch := func(ctx context.Context, i int, o object) (found bool, err error) {
		chunks[i], err = s.chunk(ctx, o, refs[i].Size, index)
		if chunks[i] != nil && index == 0 && chunk.Large(refs[i].Size) {
			_, err = s.size(ctx, o, s.length, false) // so that the next chunks need no search
		}
		return chunks[i] != nil, err
	}
	q := s.newSearch(digests)
	if err := q.among(ctx, s.likely, fetch); err != nil {
		return nil, err
	}
	return chunks, q.everywhere(ctx, fetch)
}

// rotTries is how often an answer must break off at the same byte to show that the bucket cannot read the object.
// Some tell of a failed checksum in no other way. One that breaks off once says nothing.
const rotTries = 4

// get returns nil if the answer has another length, or the bucket cannot read the object.
func (s *Store) get(
	ctx context.Context, key string, options minio.GetObjectOptions, length int64,
) (frame []byte, err error) {
	for cutAt, cuts, tries := 0, 0, 0; tries < rotTries; tries++ {
		err = s.reading.do(ctx, func() error {
			body, info, _, err := s.s3.GetObject(ctx, s.place.Name, key, options)
			if err != nil {
				return err
			}
			defer body.Close()
			if frame = nil; info.Size < 0 {
				return errNoLength
			} else if info.Size != length {
				return nil
			}
			frame = make([]byte, length)
			n, err := io.ReadFull(body, frame)
			if errors.Is(err, io.ErrUnexpectedEOF) {
				if n != cutAt {
					cutAt, cuts = n, 0
				}
				cuts++
			}
			return err
		})
		if !errors.Is(err, io.ErrUnexpectedEOF) {
			break
		}
		if cuts >= rotTries {
			return nil, nil
		}
	}
	return frame, err
}

// chunk returns nil if the object is missing or bad.
func (s *Store) chunk(ctx context.Context, o object, size, index int64) ([]byte, error) {
	length := int64(chunk.Length(size, index))
	if length == 0 {
		return nil, nil
	}
	var options minio.GetObjectOptions
	if chunk.Large(size) {
		length += checksumBytes
		if err := options.SetRange(index*frameBytes, index*frameBytes+length-1); err != nil {
			return nil, err
		}
	}
	frame, err := s.get(ctx, s.blobKey(o), options, length)
	switch {
	case isAbsent(err):
		s.saw(o, -1, false)
		return nil, nil
	case err != nil && minio.ToErrorResponse(err).Code != minio.InvalidRange:
		return nil, err
	}
	if frame != nil {
		if data := unframe(content.Ref{Digest: o.digest, Size: size}, index, frame); data != nil {
			return data, nil
		}
	}
	// Nothing is deleted: another node may be replacing the object just now, or the reader's size may be wrong.
	if s.suspect(o) {
		slog.Error("an object in the bucket is not the blob that was asked for", "key", s.blobKey(o), "size", size)
	}
	return nil, nil
}
