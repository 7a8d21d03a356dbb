package cluster

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/membership/trust"
)

func TestAnUpdateAndARenewalKeepEachOthersChange(t *testing.T) {
	path := filepath.Join(t.TempDir(), "client.json")
	next, err := after(founders(), join("a"))
	if err = errors.Join(err, WriteFile(path, ClientConfig{Version: Version, Credential: trust.Credential{Authority: "ours"}, Members: founders()})); err != nil {
		t.Fatal(err)
	}
	updated := make(chan error, 1)
	err = EditFile(path, func(file *ClientConfig) error {
		go func() { _, err := UpdateFile(path, "ours", next); updated <- err }()
		time.Sleep(200 * time.Millisecond) // for an update that does not wait its turn
		file.Credential.Certificate = "renewed"
		return nil
	})
	if err = errors.Join(err, <-updated); err != nil {
		t.Fatal(err)
	}
	if file, err := ReadFile[ClientConfig](path); err != nil || file.Credential.Certificate != "renewed" || file.Revision != next.Revision {
		t.Errorf("the file has %+v, %v", file, err)
	}
}
