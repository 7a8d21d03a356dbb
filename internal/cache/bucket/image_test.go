package bucket

import (
	"os"
	"regexp"
	"testing"
)

// No test builds the image, so this one reads its recipe.
func TestTheDockerImageHasRootCertificates(t *testing.T) {
	text, err := os.ReadFile("../../../deploy/Dockerfile")
	check(t, err)
	copied := regexp.MustCompile(`COPY --from=build /etc/ssl/certs/ca-certificates.crt (\S+)/\n`).FindSubmatch(text)
	if copied == nil || !regexp.MustCompile(`ENV SSL_CERT_DIR=\S*`+string(copied[1])).Match(text) {
		t.Error("a cache node in that image cannot verify an https bucket")
	}
}
