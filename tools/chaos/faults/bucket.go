package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sys/unix"
)

const (
	bucketName   = "builds"
	bucketPrefix = "quarry"
	accessKey    = "chaos"
	secretKey    = "only-for-this-run"
)

// Bucket is a SeaweedFS server on a host of its own. No fault strikes its process or its links.
type Bucket struct {
	server  *Node
	sockets []string // which it leaves in /tmp
	s3      *minio.Client
}

// startBucket runs the program weed, and returns the setting for cache nodes once its bucket takes writes.
func (c *Cluster) startBucket(weed string) (setting map[string]string, err error) {
	n, err := c.newNode("bucket")
	if err != nil {
		return nil, err
	}
	b, keys := &Bucket{server: n}, filepath.Join(n.Dir, "keys")
	c.Bucket = b
	n.Argv = []string{
		"env", "-i", "-C", n.Dir, "HOME=" + n.Dir, "TMPDIR=" + n.Dir, weed, "server", "-dir=.", "-ip=" + n.host.IP,
		"-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=1024", "-volume.max=64",
		"-volume.minFreeSpace=0", "-filer.localSocket=filer.sock",
		"-s3", "-s3.config=s3.json", "-s3.iam=false", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock",
	}
	port := 10_000 + rand.IntN(10_000) // the sockets are named by ports, so other runs need other ones
	for _, part := range []string{"master", "volume", "filer", "s3"} {
		port += 2
		n.Argv = append(n.Argv, fmt.Sprintf("-%s.port=%d", part, port), fmt.Sprintf("-%s.port.grpc=%d", part, port+1))
		b.sockets = append(b.sockets, fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", part, port+1))
	}
	address := fmt.Sprint(n.host.IP, ":", port)
	b.s3, err = minio.New(address, &minio.Options{
		Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: "us-east-1",
		Transport: &http.Transport{
			DialContext: func(ctx context.Context, _, to string) (net.Conn, error) { return n.host.Dial(ctx, to) },
		},
	})
	write := func(path, format string) error {
		return os.WriteFile(path, fmt.Appendf(nil, format, accessKey, secretKey), 0o600)
	}
	err = errors.Join(err, empty(n.Dir),
		write(keys, "[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n"),
		write(filepath.Join(n.Dir, "s3.json"), `{"identities": [{"name": "chaos", "actions": ["Admin"],
			"credentials": [{"accessKey": %q, "secretKey": %q}]}]}`),
		n.start())
	if err != nil {
		return nil, err
	}
	url := fmt.Sprintf("http://%s/%s/%s", address, bucketName, bucketPrefix)
	return map[string]string{"url": url, "credentials_file": keys}, b.awaitWritable()
}

func (b *Bucket) awaitWritable() (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	write := func() error { return b.put(ctx, "ready", make([]byte, 4096)) }
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		_ = b.s3.MakeBucket(ctx, bucketName, minio.MakeBucketOptions{}) // the write shows whether some try worked
		if err = write(); err == nil {
			return write() // a new server takes one write, and may then hold others for 15 s
		}
	}
	return fmt.Errorf("SeaweedFS takes no write (see %s): %w", b.server.Log, err)
}

func (b *Bucket) put(ctx context.Context, key string, data []byte) error {
	options := minio.PutObjectOptions{DisableContentSha256: true}
	_, err := b.s3.PutObject(ctx, bucketName, key, bytes.NewReader(data), int64(len(data)), options)
	return err
}

func (b *Bucket) stop() {
	b.server.kill()
	_ = unix.Close(b.server.pidfd)
	for _, socket := range b.sockets {
		_ = os.Remove(socket) // not every release makes them
	}
}
