package cluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/quarrylabs/quarry/internal/filetree"
)

// Version is the version of the configuration files that this program reads and writes.
const Version = 1

// ErrLaterVersion reports a file whose version is above Version.
var ErrLaterVersion = errors.New("a later release wrote it")

// WriteFile atomically and durably replaces path with value as JSON. Only the
// owner can read it, since configurations hold keys. But see keepReaders.
func WriteFile[T any](path string, value T) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	file, err := renameio.NewPendingFile(path, renameio.WithStaticPermissions(0o600), renameio.WithTempDir(dir.Name()))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	if err := keepReaders(path, file.File); err != nil {
		return err
	}
	if _, err := file.Write(append(data, '\n')); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return dir.Sync()
}

// CreateFile is WriteFile that replaces nothing: if something is there, the error is an fs.ErrExist.
func CreateFile[T any](path string, value T) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return filetree.CreateFile(path, 0o600, filetree.Bytes(append(data, '\n')))
}

// keepReaders leaves a file that root replaces to the user or group that it was given to.
func keepReaders(path string, replacement *os.File) error {
	var stat syscall.Stat_t
	if given := os.Geteuid() == 0 && syscall.Stat(path, &stat) == nil && stat.Uid|stat.Gid != 0; !given {
		return nil
	}
	if err := replacement.Chown(int(stat.Uid), int(stat.Gid)); err != nil || stat.Uid != 0 {
		return err
	}
	return replacement.Chmod(os.FileMode(0o600 | stat.Mode&syscall.S_IRGRP))
}

// OtherOwner returns whose a path is, if this process is root's and the path is another user's.
func OtherOwner(path string) (owner int, other bool) {
	var stat syscall.Stat_t
	other = os.Geteuid() == 0 && syscall.Stat(path, &stat) == nil && stat.Uid != 0
	return int(stat.Uid), other
}

// EditFile reads a file again and replaces it, so that it keeps the changes made since the process started.
// Edits take turns, also between processes.
func EditFile[T any](path string, edit func(*T) error) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	lock, err := lockToReplace(path)
	if err != nil {
		return err
	}
	defer lock.Close()
	value, err := ReadFile[T](path)
	if err != nil {
		return err
	}
	if err := edit(value); err != nil {
		return err
	}
	return WriteFile(path, value)
}

// ReadFile reads a JSON object with a "version" of Version, and no field that T lacks.
func ReadFile[T any](path string) (*T, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	value, err := decode[T](data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

func decode[T any](data []byte) (*T, error) {
	if bytes.HasPrefix(data, []byte("\xff\xfe")) || bytes.HasPrefix(data, []byte("\xfe\xff")) {
		return nil, errors.New("the file is UTF-16: save it as UTF-8")
	}
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	// The version comes first, since a later one would explain unknown fields.
	var header struct {
		Version int `json:"version"`
	}
	if err := json.Unmarshal(data, &header); err != nil {
		return nil, explain(data, err)
	}
	if header.Version != Version {
		err := fmt.Errorf("it is %d, and this program reads only version %d", header.Version, Version)
		if header.Version > Version {
			err = fmt.Errorf("%w: %w", err, ErrLaterVersion)
		}
		return nil, badSetting("version", err)
	}
	value := new(T)
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return nil, explain(data, err)
	}
	return value, nil
}

// explain adds the line or the setting to a decoding error.
func explain(data []byte, err error) error {
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: %w", 1+bytes.Count(data[:syntax.Offset], []byte("\n")), err)
	}
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && mismatch.Field != "" {
		return badSetting(mismatch.Field, fmt.Errorf("expected %s, found %s", jsonKind(mismatch.Type), mismatch.Value))
	}
	if name, unknown := strings.CutPrefix(err.Error(), "json: unknown field "); unknown {
		return fmt.Errorf("there is no setting %s", name)
	}
	return err
}

// jsonKind says what a file must hold for a setting of that type.
func jsonKind(t reflect.Type) string {
	switch value := reflect.Zero(t); {
	case value.CanInt(), value.CanUint():
		return "a whole number"
	case value.CanFloat():
		return "a number"
	case t.Kind() == reflect.Struct:
		return "an object"
	case t.Kind() == reflect.Slice && t.Elem().Kind() != reflect.Uint8:
		return "a list"
	case t.Kind() == reflect.Bool:
		return "true or false"
	}
	return "a string"
}

// HasField reports whether a file is of this package's form, and has a field of that name.
func HasField(path, name string) bool {
	fields, err := ReadFile[map[string]json.RawMessage](path)
	return err == nil && (*fields)[name] != nil
}
