package faults

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/quarrylabs/quarry/tools/chaos/record"
)

// An object is one period's copy of a blob.
type object struct {
	key     string
	data    []byte
	written time.Time
	harm    string // that it suffers, unless it is spared
}

// harms has a flip twice, since only that leaves the length as it was.
var harms = []string{"flip", "delete", "truncate", "flip"}

// Destroy damages or deletes every copy of a blob, and returns that as an event.
func (b *Bucket) Destroy(ctx context.Context, rng *rand.Rand, digest string) (record.Event, error) {
	copies, err := b.copies(ctx, rng, digest)
	if err != nil {
		return record.Event{}, err
	}
	return b.harm(ctx, rng, record.Event{Subject: digest}, copies)
}

// Thin is Destroy for all copies but one, of a blob that has not been harmed before. It spares the oldest that was
// written since the given time, which must be too young to be collected just now. The newest copy, which the next
// renewal would take, suffers the harm whose turn it is. Unless those are two copies, the event has no Args.
func (b *Bucket) Thin(
	ctx context.Context, rng *rand.Rand, digest string, since time.Time, turn int,
) (record.Event, error) {
	copies, err := b.copies(ctx, rng, digest)
	at := slices.IndexFunc(copies, func(o object) bool { return o.written.After(since) })
	if err != nil || at < 0 || at == len(copies)-1 {
		return record.Event{}, err
	}
	copies[len(copies)-1].harm = harms[turn%len(harms)]
	return b.harm(ctx, rng, record.Event{Subject: digest, Spared: true}, slices.Delete(copies, at, at+1))
}

func (b *Bucket) harm(ctx context.Context, rng *rand.Rand, e record.Event, victims []object) (record.Event, error) {
	e.Op, e.Start = record.OpDamage, time.Now()
	for _, o := range victims {
		var err error
		how, at := o.harm, rng.IntN(len(o.data))
		switch how {
		case "flip":
			o.data[at] ^= 1 << rng.IntN(8)
			err = b.put(ctx, o.key, o.data)
		case "truncate":
			err = b.put(ctx, o.key, o.data[:at])
		default:
			err = b.s3.RemoveObject(ctx, bucketName, o.key, minio.RemoveObjectOptions{})
		}
		if err != nil {
			return e, err
		}
		e.Args = append(e.Args, how, o.key)
	}
	e.End = time.Now()
	return e, nil
}

// copies returns those of a blob, in the order of their periods.
func (b *Bucket) copies(ctx context.Context, rng *rand.Rand, digest string) (all []object, err error) {
	periods := minio.ListObjectsOptions{Prefix: bucketPrefix + "/periods/"}
	for folder := range b.s3.ListObjectsIter(ctx, bucketName, periods) {
		if folder.Err != nil {
			return nil, folder.Err
		}
		key := path.Join(folder.Key, "blobs", strings.TrimPrefix(digest, "sha256:"))
		body, info, _, err := minio.Core{Client: b.s3}.GetObject(ctx, bucketName, key, minio.GetObjectOptions{})
		if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
			continue
		} else if err != nil {
			return nil, err
		}
		data, err := io.ReadAll(body)
		if err := cmp.Or(err, body.Close()); err != nil {
			return nil, err
		}
		all = append(all, object{key, data, info.LastModified, pick(rng, harms)})
	}
	slices.SortFunc(all, func(x, y object) int { return cmp.Or(len(x.key)-len(y.key), strings.Compare(x.key, y.key)) })
	return all, ctx.Err()
}
