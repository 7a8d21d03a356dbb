package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

// probesFolder holds a folder for each node that is starting. It lies among the generations, so that the same
// rights and lifecycle rules apply to it.
const probesFolder = generationsFolder + "/probes"

// provePatience is as long as builds wait for a bucket. One that starts together with the nodes may hold writes
// for a while.
const provePatience = time.Minute

var (
	// ErrUnwritable says that the bucket took no write.
	ErrUnwritable = errors.New("cannot write an object")
	errUnproven   = errors.New("the bucket has failed its check, and the log of this node says why")
)

// HoldsOwnBlobs reports whether the bucket lists a generation of this cluster.
func (s *Store) HoldsOwnBlobs(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, checkPatience)
	defer cancel()
	all, _ := s.generations(ctx)
	return slices.ContainsFunc(all, func(g generation) bool { return g.cluster == s.cluster })
}

// prove takes one object through all that the store relies on, by the calls that the store makes.
func (s *Store) prove(ctx context.Context) error {
	data := []byte(rand.Text())
	folders := path.Join(s.place.Prefix, probesFolder) + "/"
	p := probe{Store: s, folders: folders, own: folders + string(data) + "/", data: data}
	p.key = p.own + content.Sum(data).Hex()
	for _, step := range []struct {
		what string
		try  func(context.Context) error
	}{
		{"write an object", p.write}, {"list an object", p.find}, {"read an object", p.read},
		{"keep objects in it", p.checkRules}, {"delete an object", p.delete},
	} {
		during, cancel := context.WithTimeout(ctx, provePatience)
		err := step.try(during)
		if cancel(); err != nil {
			if p.abandon(ctx); p.written.ETag == "" {
				return fmt.Errorf("%w: %w", ErrUnwritable, err)
			}
			return fmt.Errorf("cannot %s: %w", step.what, err)
		}
	}
	return nil
}

type probe struct {
	*Store
	folders, own, key string
	data              []byte
	written           minio.UploadInfo
}

func (p *probe) write(ctx context.Context) error {
	return p.writing.do(ctx, func() (err error) {
		p.written, err = p.putOnce(ctx, p.key, p.data, content.Sum(p.data), nil)
		return err
	})
}

func (p *probe) find(ctx context.Context) error {
	keys, err := p.list(ctx, p.folders)
	if err == nil && !slices.Contains(keys, p.own) {
		err = errors.New("the listing lacks what was just written")
	}
	if err != nil && minio.ToErrorResponse(err).Code != minio.AccessDenied {
		// Such a server takes the whole path for a key, so all else works.
		return fmt.Errorf("%w (if the URL's host names the bucket, write it as https://HOST/BUCKET/PREFIX)", err)
	}
	return err
}

// read asks for a range, as a reader of a large blob does.
func (p *probe) read(ctx context.Context) error {
	var options minio.GetObjectOptions
	if err := options.SetRange(1, int64(len(p.data))-1); err != nil {
		return err
	}
	part, err := p.get(ctx, p.key, options, int64(len(p.data))-1)
	for errors.Is(err, storage.ErrUnread) && sleep(ctx, time.Second) { // the bucket may be starting too
		part, err = p.get(ctx, p.key, options, int64(len(p.data))-1)
	}
	if err != nil {
		return err
	}
	length, err := p.length(ctx, p.key)
	if err == nil && (length != int64(len(p.data)) || !bytes.Equal(part, p.data[1:])) {
		return errors.New("its length, or a range of its bytes, is not what was written")
	}
	return err
}

func (p *probe) checkRules(ctx context.Context) error {
	// The bucket's own word takes a right that a node need not have. A version's id takes none, but some
	// servers give one to every object.
	versioned := p.written.VersionID != "" && p.written.VersionID != "null"
	if versioning, err := p.s3.GetBucketVersioning(ctx, p.place.Name); err == nil {
		versioned = versioning.Enabled()
	}
	if versioned {
		return errors.New("the bucket is versioned, so collection would free no room: suspend its versioning")
	}
	return cmp.Or(expiryOf(p.written), p.checkLifecycle(ctx))
}

func (p *probe) delete(ctx context.Context) error {
	if err := p.removeAll(ctx, p.own, nil); err != nil {
		return err
	}
	length, err := p.sureLength(ctx, p.key)
	if length >= 0 {
		return errors.New("it is still there")
	}
	return err
}

// abandon tries to leave nothing in a bucket that is refused.
func (p *probe) abandon(ctx context.Context) {
	if p.written.Key != "" {
		ctx, cancel := context.WithTimeout(ctx, checkPatience)
		defer cancel()
		_ = p.removeOnce(ctx, []string{p.key})
	}
}
