package bucket

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/lifecycle"
)

// A rule that expires objects shows in two ways. The list of rules takes a right that a node need not have, and not
// every server says so in its answer to a write.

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

// checkLifecycle returns an error if the bucket shows a rule that expires any of the store's objects.
func (s *Store) checkLifecycle(ctx context.Context) error {
	if rules, _ := s.s3.GetBucketLifecycle(ctx, s.place.Name); rules != nil {
		for _, rule := range rules.Rules {
			if s.isExpiredBy(rule) {
				return expiryError(rule.ID)
			}
		}
	}
	return nil
}

func (s *Store) isExpiredBy(rule lifecycle.Rule) bool {
	filter := rule.RuleFilter
	needsTag := !filter.Tag.IsEmpty() || len(filter.And.Tags) > 0
	if rule.Status != "Enabled" || needsTag || rule.Expiration.IsDaysNull() && rule.Expiration.IsDateNull() {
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
