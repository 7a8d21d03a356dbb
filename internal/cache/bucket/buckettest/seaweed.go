// Package buckettest runs a real SeaweedFS server on loopback, for tests.
package buckettest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/testkit"
)

// The server's only bucket, and the keys to it.
const (
	Name      = "builds"
	AccessKey = "tester"
	SecretKey = "only-for-this-test"
)

const startPatience = time.Minute

// A Server ends with its test.
type Server struct {
	// Address is the HOST:PORT of its S3 interface.
	Address string
	// CredentialsFile holds the keys.
	CredentialsFile string

	t       testing.TB
	s3      *minio.Client
	command *exec.Cmd
}

// Start skips the test unless "weed" is on the PATH, or where .ci/run installs it.
func Start(t testing.TB) *Server {
	t.Helper()
	caches, _ := os.UserCacheDir()
	weed, err := exec.LookPath(filepath.Join(caches, "quarry-tools/seaweedfs/bin/weed"))
	if err != nil {
		if weed, err = exec.LookPath("weed"); err != nil {
			testkit.Lacks(t, "SeaweedFS")
		}
	}
	dir := t.TempDir()
	s := &Server{t: t, CredentialsFile: filepath.Join(dir, "credentials")}
	s.check(os.WriteFile(s.CredentialsFile, []byte("[default]\naws_access_key_id = "+AccessKey+"\naws_secret_access_key = "+SecretKey+"\n"), 0o600))
	s.check(os.WriteFile(filepath.Join(dir, "s3.json"), fmt.Appendf(nil,
		`{"identities": [{"name": "tester", "actions": ["Admin"], "credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, AccessKey, SecretKey), 0o600))
	args := []string{
		"server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=256", "-volume.max=32", "-volume.minFreeSpace=0",
		"-s3", "-s3.config=s3.json", "-s3.iam=false", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
	}
	for _, part := range []string{"master", "volume", "filer", "s3"} {
		for _, flag := range []string{"port.grpc", "port"} {
			reservation, err := cluster.Reserve("")
			s.check(err)
			t.Cleanup(reservation.Release)
			s.Address = reservation.Address()
			_, port, _ := net.SplitHostPort(s.Address)
			args = append(args, "-"+part+"."+flag+"="+port)
			t.Cleanup(func() { _ = os.Remove("/tmp/seaweedfs-" + part + "-grpc-" + port + ".sock") }) // no flag moves it
		}
	}
	var log bytes.Buffer
	s.command = exec.Command(weed, args...)
	s.command.Dir, s.command.Env = dir, []string{"HOME=" + dir, "TMPDIR=" + dir}
	s.command.Stdout, s.command.Stderr = &log, &log
	s.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread() // Pdeathsig follows this thread, which then lasts as long as the test.
	s.check(s.command.Start())
	t.Cleanup(func() {
		s.Kill()
		if _ = s.command.Wait(); t.Failed() {
			t.Logf("the end of SeaweedFS's log:\n%s", log.Bytes()[max(0, log.Len()-3000):])
		}
	})
	s.s3, err = minio.New(s.Address, &minio.Options{Creds: credentials.NewStaticV4(AccessKey, SecretKey, ""), Region: "us-east-1", MaxRetries: 1})
	s.check(err)
	s.awaitWritable()
	return s
}

// awaitWritable writes twice: a new master takes one write, and may then hold others for 15 s.
func (s *Server) awaitWritable() {
	ctx, cancel := context.WithTimeout(s.t.Context(), startPatience)
	defer cancel()
	for {
		_ = s.s3.MakeBucket(ctx, Name, minio.MakeBucketOptions{}) // the write shows whether some attempt worked
		_, err := s.s3.PutObject(ctx, Name, "ready", bytes.NewReader(make([]byte, 4096)), 4096, minio.PutObjectOptions{})
		if err == nil || ctx.Err() != nil {
			s.check(err)
			s.Put("ready", make([]byte, 4096))
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// Settings returns those for a prefix in the server's bucket.
func (s *Server) Settings(prefix string) cluster.Bucket {
	return cluster.Bucket{URL: "http://" + s.Address + "/" + Name + "/" + prefix, CredentialsFile: s.CredentialsFile}
}

// Kill ends the server at once.
func (s *Server) Kill() { _ = s.command.Process.Signal(syscall.SIGKILL) }

// Get returns an object's bytes, or nil if there is none.
func (s *Server) Get(key string) []byte {
	s.t.Helper()
	object, err := s.s3.GetObject(s.t.Context(), Name, key, minio.GetObjectOptions{})
	s.check(err)
	defer object.Close()
	data, err := io.ReadAll(object)
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil
	}
	s.check(err)
	return data
}

// Keys returns the keys of all objects under a prefix.
func (s *Server) Keys(prefix string) (keys []string) {
	s.t.Helper()
	for item := range s.s3.ListObjectsIter(s.t.Context(), Name, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		if s.check(item.Err); !strings.HasSuffix(item.Key, "/") {
			keys = append(keys, item.Key)
		}
	}
	return keys
}

// PutEmpty makes an empty object with one field of metadata.
func (s *Server) PutEmpty(key, field, value string) {
	s.t.Helper()
	_, err := s.s3.PutObject(s.t.Context(), Name, key, bytes.NewReader(nil), 0, minio.PutObjectOptions{DisableContentSha256: true, UserMetadata: map[string]string{field: value}})
	s.check(err)
}

// Put replaces an object.
func (s *Server) Put(key string, data []byte) {
	s.t.Helper()
	_, err := s.s3.PutObject(s.t.Context(), Name, key, bytes.NewReader(data), int64(len(data)), minio.PutObjectOptions{DisableContentSha256: true})
	s.check(err)
}

// Delete removes an object.
func (s *Server) Delete(key string) {
	s.t.Helper()
	s.check(s.s3.RemoveObject(s.t.Context(), Name, key, minio.RemoveObjectOptions{}))
}

func (s *Server) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}
