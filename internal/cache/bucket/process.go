package bucket

// This file finds and runs a profile's credential_process. The library would split it at every blank, refuse one
// without arguments, and wait for it for ever.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/kballard/go-shellquote"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

// processOf returns the command that gives a profile's keys, or "" if they come from elsewhere.
func processOf(file, profile string) string {
	settings := map[string]string{}
	// read takes the first of those sections that a file has, over what was read before.
	read := func(file string, sections ...string) {
		parsed, err := ini.LoadSources(ini.LoadOptions{PreserveSurroundedQuote: true, SpaceBeforeInlineComment: true}, file)
		if err != nil {
			return // the library reads it next, and reports that
		}
		for _, name := range sections {
			if section, err := parsed.GetSection(name); err == nil {
				maps.Copy(settings, section.KeysHash())
				return
			}
		}
	}
	if file != "" {
		read(file, profile, "profile "+profile)
	} else {
		config := []string{"profile " + profile}
		if profile == "default" {
			config = append(config, profile)
		}
		read(usualFile("AWS_CONFIG_FILE", "config"), config...)
		read(usualFile("AWS_SHARED_CREDENTIALS_FILE", "credentials"), profile)
	}
	if settings["aws_access_key_id"] != "" && settings["aws_secret_access_key"] != "" || settings["sso_role_name"] != "" {
		return ""
	}
	return settings["credential_process"]
}

func usualFile(variable, name string) string {
	home, err := os.UserHomeDir()
	if err != nil {
		return os.Getenv(variable)
	}
	return cmp.Or(os.Getenv(variable), filepath.Join(home, ".aws", name))
}

// runProcess quotes neither the arguments nor the output in an error, since both may hold secrets.
func runProcess(ctx context.Context, line string) (keys credentials.Value, err error) {
	words, err := shellquote.Split(line)
	if err != nil || len(words) == 0 {
		return keys, errors.New("has a quote that is not closed, or no command")
	}
	command := exec.CommandContext(ctx, words[0], words[1:]...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	command.WaitDelay = time.Second // it may leave an agent behind, which keeps the pipe open
	output, err := command.Output()
	if err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			return keys, fmt.Errorf("did not end within %v", keysPatience)
		}
		return keys, fmt.Errorf("failed: %w", err)
	}
	var printed struct {
		AccessKeyID, SecretAccessKey, SessionToken string
		Expiration                                 time.Time
	}
	if json.Unmarshal(output, &printed) != nil || printed.AccessKeyID == "" || printed.SecretAccessKey == "" {
		return keys, errors.New("printed no JSON with AccessKeyId, SecretAccessKey and, if any, an RFC 3339 Expiration")
	}
	return credentials.Value{
		AccessKeyID: printed.AccessKeyID, SecretAccessKey: printed.SecretAccessKey, SessionToken: printed.SessionToken,
		Expiration: printed.Expiration, SignerType: credentials.SignatureV4,
	}, nil
}
