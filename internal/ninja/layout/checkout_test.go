package layout

import "testing"

func TestWhatLiesBesideACheckoutIsNotTheSystems(t *testing.T) {
	for _, c := range []struct {
		checkout, name string
		want           bool
	}{
		{"/var/lib/jenkins/job/cpp", "/var/lib/jenkins/job/data/a", false},
		{"/var/lib/jenkins/job/cpp", "/var/lib/jenkins/.gitconfig", true},
		{"/var/lib/jenkins/job/cpp", "/var/lib/dpkg/status", true},
		{"/opt/job/cpp", "/opt/job/data", false},
		{"/opt/job/cpp", "/opt/tool/bin/cc", true},
		{"/usr/local/src/cpp", "/usr/local/lib/libz.so", true},
		{"/home/ada/.jenkins/job/cpp", "/home/ada/.jenkins/job/data", false},
		{"/home/ada/cpp", "/home/ada/.config/tool", true},
		{"/home/ada/cpp", "/home/ada", true},
		{"/home/ada/cpp", "/home/ada/sdk/a.h", false},
		{"/home/ada/cpp", "/lib/libc.so.6", true},
		{"/home/ada/cpp", "/.dockerenv", true},
		{"/home/ada/cpp", "/srv/data", false},
	} {
		if got := (&Layout{Checkout: c.checkout, home: "/home/ada"}).IsSurroundings(c.name); got != c.want {
			t.Errorf("for %s, %s: %t", c.checkout, c.name, got)
		}
	}
}
