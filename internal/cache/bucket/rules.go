package bucket

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/lifecycle"
)

// A rule that expires objects shows in two ways. The list of rules takes a right that a node need not have, and not
// every server says so in its answer to a write.

// rulesInterval is how often the rules are read. It is far less than a day, the earliest that one can expire an object.
const rulesInterval = 10 * time.Second

func expiryError(rule string) error {
	return fmt.Errorf("the bucket's lifecycle rule %q expires objects that builds may need: remove it", rule)
}

// expiryOf returns an error if the bucket has said that it will expire what was written.
func expiryOf(written minio.UploadInfo) error {
	if written.Expiration.IsZero() {
		return nil
	}
	return expiryError(written.ExpirationRuleID)
}

// archives are the classes of storage from which an object must be restored before it can be read.
var archives = []string{"GLACIER", "DEEP_ARCHIVE"}

// A rule is the library's with all its transitions, of which that keeps only the last.
type rule struct {
	lifecycle.Rule
	Transitions []lifecycle.Transition `xml:"Transition"`
}

// checkLifecycle returns an error if the bucket shows a rule that expires or archives any of the store's objects.
func (s *Store) checkLifecycle(ctx context.Context) error {
	for _, rule := range s.rules(ctx) {
		if !s.isUnder(rule.Rule) {
			continue
		}
		if !rule.Expiration.IsDaysNull() || !rule.Expiration.IsDateNull() {
			return expiryError(rule.ID)
		}
		for _, move := range rule.Transitions {
			if class := move.StorageClass; slices.Contains(archives, class) {
				return fmt.Errorf("the bucket's lifecycle rule %q archives objects in %s, where builds cannot read them: remove it", rule.ID, class)
			}
		}
	}
	return nil
}

// rules returns none if the bucket does not show them.
func (s *Store) rules(ctx context.Context) []rule {
	var answer bytes.Buffer
	client, err := s.endpoint.client(transportFunc(func(request *http.Request) (*http.Response, error) {
		response, err := s.transport.RoundTrip(request)
		if answer.Reset(); err == nil {
			response.Body = readCloser{io.TeeReader(response.Body, &answer), response.Body}
		}
		return response, err
	}))
	if err == nil {
		err = s.reading.doFirst(ctx, func() error {
			_, err := client.GetBucketLifecycle(ctx, s.place.Name)
			return err
		})
	}
	var list struct {
		Rules []rule `xml:"Rule"`
	}
	if err != nil || xml.Unmarshal(answer.Bytes(), &list) != nil {
		return nil
	}
	return list.Rules
}

// isUnder reports whether a rule applies to some of the store's objects.
func (s *Store) isUnder(rule lifecycle.Rule) bool {
	filter := rule.RuleFilter
	if needsTag := !filter.Tag.IsEmpty() || len(filter.And.Tags) > 0; rule.Status != "Enabled" || needsTag {
		return false
	}
	prefix := cmp.Or(rule.Prefix, filter.Prefix, filter.And.Prefix)
	for _, name := range []string{generationsFolder, anchorsFolder, claimsFolder} {
		folder := path.Join(s.place.Prefix, name) + "/"
		if strings.HasPrefix(folder, prefix) || strings.HasPrefix(prefix, folder) {
			return true
		}
	}
	return false
}

func (s *Store) watchRules(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, checkPatience)
	defer cancel()
	_ = s.distrust(s.checkLifecycle(ctx))
}

// distrust returns cause. Unless that is nil, the store confirms no write until the bucket has been proved again.
func (s *Store) distrust(cause error) error {
	if cause != nil && !s.unproven.Swap(true) {
		slog.Error("the bucket cannot be used, but for reading and collecting", "error", cause)
	}
	return cause
}
