package bucket

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

const printKeys = `echo "{\"Version\": 1, \"AccessKeyId\": \"${1:-none}\", \"SecretAccessKey\": \"hunter2\"$more}"`

// inHome makes a home directory with some files, and the only source of keys.
func inHome(t *testing.T, files map[string]string) string {
	home := t.TempDir()
	t.Setenv("HOME", home)
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_PROFILE", "AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE"} {
		t.Setenv(name, "")
	}
	for name, text := range files {
		check(t, os.MkdirAll(filepath.Dir(filepath.Join(home, name)), 0o700))
		check(t, os.WriteFile(filepath.Join(home, name), []byte(strings.ReplaceAll(text, "~", home)), 0o700))
	}
	return home
}

func TestACredentialProcessIsRunAsItIsWritten(t *testing.T) {
	for line, want := range map[string]string{
		`~/keys`:                   "key none",
		`"~/my tools/keys"`:        "key none",
		`"~/my tools/keys" "a b"`:  "key a b",
		`~/keys a;b#c&d # comment`: "key a;b#c&d",
		`false hunter2`:            `credential_process of the profile "default" failed: exit status 1`,
		`echo hunter2`:             "printed no JSON",
		`~/absent`:                 "no such file",
		`~/keys "hunter2`:          "not closed",
	} {
		profile, script := "\ufeff[default]\r\ncredential_process = "+line+"\r\n", "#!/bin/sh\n"+printKeys
		home := inHome(t, map[string]string{"keys": script, "my tools/keys": script, ".aws/config": profile})
		for _, file := range []string{"", home + "/.aws/config"} {
			keys, err := findKeys(t.Context(), file)
			got := "key " + keys.AccessKeyID
			if err != nil {
				got = err.Error()
			}
			if !strings.Contains(got, want) || strings.Contains(got, "hunter2") {
				t.Errorf("%s: got %q, want %q and no secret", line, got, want)
			}
		}
	}
}

func TestARenewalThatHangsHoldsUpNoRequestAndIsTriedAgain(t *testing.T) {
	defer func(was time.Duration) { keysPatience = was }(keysPatience)
	home := inHome(t, map[string]string{
		".aws/credentials": "[default]\ncredential_process = ~/keys",
		"keys": `#!/bin/sh
			if mkdir ~/first; then more=', "Expiration": "2020-01-01T00:00:00Z"'; set old
			elif mkdir ~/hung; then sleep 600
			else set new; fi
			` + printKeys,
	})
	ring, err := openKeyring(t.Context(), "")
	check(t, err)
	keysPatience = 3 * time.Second
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	var renewing sync.WaitGroup
	defer renewing.Wait()
	defer cancel()
	renewing.Go(func() { ring.keepRenewed(ctx) })
	for servedMeanwhile := false; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		_, notHung := os.Stat(home + "/hung")
		keys, err := ring.signing.GetWithContext(nil)
		if check(t, err); keys.AccessKeyID == "new" {
			if !servedMeanwhile {
				t.Error("the old keys were not given out meanwhile")
			}
			return
		}
		servedMeanwhile = servedMeanwhile || notHung == nil
	}
	t.Error("the keys were not renewed")
}
