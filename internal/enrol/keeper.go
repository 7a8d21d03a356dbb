package enrol

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

const (
	// A holder sees whether its renewal is due checksPerLifetime times, and at least every maxCheckPause.
	checksPerLifetime = 30
	maxCheckPause     = 10 * time.Minute
	firstRetryPause   = time.Second
	// renewalGrace is the longest that a renewal delays the end of a command.
	renewalGrace = time.Second
)

func checkPause(credential trust.Credential) time.Duration {
	return min(credential.Validity().Lifetime()/checksPerLifetime, maxCheckPause)
}

var errReplaced = errors.New("the file has been given another credential")

// A keeper renews a credential whenever that is due: for new connections, and in its file.
type keeper struct {
	credential trust.Credential
	successor  func(context.Context) (trust.Credential, error)
	store      func(trust.Credential) error
	unsaved    *trust.Credential // in use, and not yet in the file
}

// run passes the outcome of each attempt to report, and returns between attempts once quit is closed.
func (k *keeper) run(ctx context.Context, quit <-chan struct{}, report func(error)) {
	for retryPause := firstRetryPause; ; {
		pause := checkPause(k.credential)
		if k.credential.IsDue() || k.unsaved != nil {
			err := k.renew(ctx)
			if report(err); err == nil {
				retryPause = firstRetryPause
			} else {
				pause = min(pause, retryPause)
				retryPause = 2 * pause
			}
		}
		select {
		case <-time.After(pause):
		case <-quit:
			return
		}
	}
}

func (k *keeper) renew(ctx context.Context) error {
	if k.credential.IsDue() {
		successor, err := k.successor(ctx)
		if err == nil {
			err = k.credential.Replace(successor)
		}
		if err != nil {
			return errors.New(status.Convert(err).Message())
		}
		k.unsaved = &successor
	}
	if k.unsaved != nil {
		if err := k.store(*k.unsaved); err != nil {
			return fmt.Errorf("the new one is in use, but the next start would go back to the file's: %w", err)
		}
	}
	k.unsaved = nil
	return nil
}

// KeepRenewed makes a node's credential renewable, and renews it and the node's file at path until
// ctx ends. It must be called before the credential is used.
func KeepRenewed(ctx context.Context, config *cluster.NodeConfig, path string) error {
	credential, err := config.Credential.Renewable()
	if err != nil {
		return err
	}
	config.Credential = credential
	keepProof(ctx, credential, config.Dir)
	stored := credential.Certificate
	k := &keeper{credential: credential}
	k.successor = func(ctx context.Context) (trust.Credential, error) {
		return Renew(ctx, credential, cluster.OpenRoster(config).Members().Schedulers)
	}
	k.store = func(successor trust.Credential) error {
		err := cluster.EditFile(path, func(file *cluster.NodeConfig) error {
			if file.Credential.Certificate != stored && file.Credential.Certificate != successor.Certificate {
				return errReplaced
			}
			file.Credential = successor
			return nil
		})
		if err == nil {
			stored = successor.Certificate
		}
		return err
	}
	go k.run(ctx, ctx.Done(), func(err error) {
		if expires := credential.Validity().Expires; err == nil {
			slog.Info("renewed the credential", "expires", expires)
		} else if ctx.Err() == nil {
			slog.Warn("cannot renew the credential", "expires", expires, "error", err)
		}
	})
	return nil
}

// KeepClientRenewed renews a command's renewable credential, and its file at path, until the command
// calls finish. That returns the error of the last attempt.
func KeepClientRenewed(credential trust.Credential, roster *cluster.Roster, path string) (finish func() error) {
	k := &keeper{credential: credential, store: func(successor trust.Credential) error { return StoreClient(path, successor) }}
	k.successor = func(ctx context.Context) (trust.Credential, error) {
		// Another command may have renewed the file, also while this one slept past its own expiry.
		if file, err := cluster.ReadFile[cluster.ClientConfig](path); err == nil && sameHolder(file.Credential, credential) &&
			file.Credential.Validity().Issued.After(credential.Validity().Issued) {
			return file.Credential, nil
		}
		return Renew(ctx, credential, roster.Members().Schedulers)
	}
	ctx, cancel := context.WithCancel(context.Background())
	quit, done := make(chan struct{}), make(chan error)
	go func() {
		var last error
		k.run(ctx, quit, func(err error) { last = err })
		done <- last
	}()
	return func() error {
		defer cancel()
		defer time.AfterFunc(renewalGrace, cancel).Stop()
		close(quit)
		return <-done
	}
}

func sameHolder(a, b trust.Credential) bool {
	return a.Identity() == b.Identity() && a.Authority == b.Authority
}

// StoreClient puts a credential in a client's file.
func StoreClient(path string, credential trust.Credential) error {
	return cluster.EditFile(path, func(config *cluster.ClientConfig) error {
		if !sameHolder(config.Credential, credential) {
			return errReplaced
		}
		outgoing := config.Credential
		config.Credential = credential
		return RememberKeys(path, outgoing)
	})
}
