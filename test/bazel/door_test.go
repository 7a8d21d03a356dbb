package bazel

import (
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc/codes"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestARevocationEndsAnOpenUpload(t *testing.T) {
	c := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1", "--gateways=1")
	admin := c.Workspace(t)
	ada := admin.With(strings.TrimSpace(admin.Quarry("cluster", "add-user", "--dir", c.Dir, "ada").Expect(t, 0).Stdout))
	s := connect(t, ada, c.Role("gateway")[0])
	upload, err := s.Write(s.ctx)
	harness.Check(t, err)
	name := fmt.Sprintf("uploads/1/blobs/%x/2", sha256.Sum256([]byte("ab")))
	harness.Check(t, upload.Send(&bytestream.WriteRequest{ResourceName: name, Data: []byte("a")}))
	harness.Check(t, s.Upload(s.ctx, "a later call on that connection"))
	admin.Quarry("cluster", "revoke", "ada").Expect(t, 0)
	_ = upload.Send(&bytestream.WriteRequest{WriteOffset: 1, Data: []byte("b"), FinishWrite: true}) // see the answer
	_, err = upload.CloseAndRecv()
	refused(t, err, codes.PermissionDenied, "revoked")
}

func TestAGatewaySpeaksNoOlderTLS(t *testing.T) {
	c := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=0", "--gateways=1")
	dialer := tls.Dialer{Config: &tls.Config{MaxVersion: tls.VersionTLS12, NextProtos: []string{"h2"}}}
	_, err := dialer.DialContext(t.Context(), "tcp", c.Role("gateway")[0].Listen[0])
	if err == nil || !strings.Contains(err.Error(), "protocol version") {
		t.Errorf("it answered TLS 1.2 with %v", err)
	}
}
