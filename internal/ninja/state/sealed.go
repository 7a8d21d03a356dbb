package state

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
)

const (
	keyFile  = Dir + "/variables.key" // in the user's home
	keyBytes = 32
)

// Sealed variables are encrypted with a key that stays in the user's home. Any of them may be a secret, whatever its
// name, and build directories get cached and uploaded.
type Sealed []byte

// Seal returns nil if the user can have no key.
func Seal(variables []string) Sealed {
	key, err := readKey()
	if errors.Is(err, fs.ErrNotExist) && MakeKey() == nil {
		key, err = readKey()
	}
	if err != nil {
		return nil
	}
	return key.Seal(nil, nil, []byte(strings.Join(variables, "\x00")), nil)
}

// Open returns nil if there are none, or the key is another.
func (s Sealed) Open() []string {
	key, err := readKey()
	if err != nil {
		return nil
	}
	text, err := key.Open(nil, nil, s, nil)
	if err != nil {
		return nil
	}
	return strings.Split(string(text), "\x00")
}

func readKey() (cipher.AEAD, error) {
	home, err := os.UserHomeDir()
	if err != nil {
		return nil, err
	}
	key, err := os.ReadFile(path.Join(home, keyFile))
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// MakeKey gives the user a key, unless there is one.
func MakeKey() error {
	home, err := os.UserHomeDir()
	name := path.Join(home, keyFile)
	if err != nil || disk.StatOf(name).Exists() {
		return err
	} else if stat := disk.StatOf(home + "/."); stat.Exists() && int(stat.User) != os.Geteuid() {
		return fs.ErrPermission // as under sudo; its owner could not read the key
	} else if err := IgnoreInGit(home); err != nil {
		return err
	}
	made, err := os.CreateTemp(path.Dir(name), "")
	if err != nil {
		return err
	}
	defer os.Remove(made.Name())
	key := make([]byte, keyBytes)
	_, _ = rand.Read(key) // it never fails
	_, err = made.Write(key)
	if err := errors.Join(err, made.Sync(), made.Close()); err != nil {
		return err
	} else if err := os.Link(made.Name(), name); !errors.Is(err, fs.ErrExist) { // another build may have been first
		return err
	}
	return nil
}
