package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// keysPatience bounds one try to get keys. Tests shorten it.
var keysPatience = 30 * time.Second

// A keyring holds the bucket's keys, and renews those that expire. It never asks a machine's metadata service.
//
// Invariant: no request waits for a renewal. The library calls its provider under a lock that every request needs,
// so that provider only hands out the latest keys. Whether they are too old is for the bucket to say.
type keyring struct {
	file    string
	latest  atomic.Pointer[credentials.Value]
	signing *credentials.Credentials // the library's copy of latest
}

func openKeyring(ctx context.Context, file string) (*keyring, error) {
	k := &keyring{file: file}
	k.signing = credentials.New(k)
	return k, k.renew(ctx)
}

// Retrieve implements credentials.Provider.
func (k *keyring) Retrieve() (credentials.Value, error) { return *k.latest.Load(), nil }

// RetrieveWithCredContext implements credentials.Provider.
func (k *keyring) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return k.Retrieve()
}

// IsExpired implements credentials.Provider.
func (*keyring) IsExpired() bool { return false }

// keepRenewed tries again whenever half of the time that the keys had left has passed.
func (k *keyring) keepRenewed(ctx context.Context) {
	for !k.latest.Load().Expiration.IsZero() {
		// By the wall clock, which goes on while a machine sleeps.
		due := time.Now().Round(0).Add(time.Until(k.latest.Load().Expiration) / 2)
		for waiting := true; waiting; waiting = time.Now().Before(due) {
			select {
			case <-ctx.Done():
				return
			case <-time.After(checkInterval):
			}
		}
		if err := k.renew(ctx); err != nil && ctx.Err() == nil {
			slog.Error("the bucket's keys cannot be renewed", "error", err, "expiry", k.latest.Load().Expiration)
		}
	}
}

func (k *keyring) renew(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, keysPatience)
	defer cancel()
	keys, err := findKeys(ctx, k.file)
	if err != nil {
		return fmt.Errorf("no keys: %w", err)
	}
	k.latest.Store(&keys)
	k.signing.Expire()
	return nil
}

func findKeys(ctx context.Context, file string) (credentials.Value, error) {
	profile := cmp.Or(os.Getenv("AWS_PROFILE"), "default")
	source := credentials.NewFileAWSCredentials(file, profile)
	if file == "" && os.Getenv("AWS_ACCESS_KEY_ID") != "" {
		source = credentials.NewEnvAWS()
	} else if command := processOf(file, profile); command != "" {
		keys, err := runProcess(ctx, command)
		if err != nil {
			err = fmt.Errorf("the credential_process of the profile %q %w", profile, err)
		}
		return keys, err
	}
	keys, err := source.GetWithContext(&credentials.CredContext{Context: ctx})
	if err != nil || keys.AccessKeyID == "" || keys.SecretAccessKey == "" {
		// The parser's own error may quote a secret line.
		cause := fmt.Sprintf("no profile %q gives both keys", profile)
		if unreadable, ok := errors.AsType[*os.PathError](err); ok {
			cause = unreadable.Error()
		}
		return keys, fmt.Errorf("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or give a credentials file (%s)", cause)
	}
	return keys, nil
}
