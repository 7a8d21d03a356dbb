package ninja

import "testing"

func TestOnlyTheSystemsDirectoriesCountAsInstalled(t *testing.T) {
	for name, want := range map[string]bool{
		"/bin": true, "/sbin/ldconfig": true, "/lib/libc.so.6": true, "/lib32": true, "/libx32": true, "/lib64/ld.so": true,
		"/usr/bin/python3": true, "/usr/libexec/gcc": true, "/usr/share/perl": true, "/usr/local/lib64/a.so": true,
		"/share/team/token": false, "/library/keys": false, "/etc/pip.conf": false, "/usr/local/etc/npmrc": false, "/home/me/bin/run": false,
	} {
		if installed().MatchString(name) != want {
			t.Errorf("%s: want %v", name, want)
		}
	}
}
