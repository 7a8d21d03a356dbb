package node

import (
	"maps"
	"os"
	"path/filepath"
	"testing"
)

func TestWhichMachinesDiffer(t *testing.T) {
	const id, firmware, net = "etc/machine-id", "sys/class/dmi/id/product_uuid", "sys/class/net/"
	type files = map[string]string
	dir := t.TempDir()
	signsWith := func(changes files) machineSigns {
		root, all := t.TempDir(), files{
			id: "1\n", firmware: "2\n",
			net + "eth0/device": "", net + "eth0/addr_assign_type": "0\n", net + "eth0/address": "3\n",
		}
		maps.Copy(all, changes)
		for name, text := range all {
			path := filepath.Join(root, name)
			if os.MkdirAll(filepath.Dir(path), 0o700) != nil || os.WriteFile(path, []byte(text), 0o600) != nil {
				t.Fatal("cannot write ", path)
			}
		}
		return readMachineSigns(root, dir)
	}
	original := signsWith(nil)
	for name, c := range map[string]struct {
		changes files
		differ  bool
	}{
		"a restart":           {nil, false},
		"another id":          {files{id: "9"}, true},
		"other firmware":      {files{firmware: "9"}, true},
		"another card":        {files{net + "eth0/address": "9"}, true},
		"unreadable firmware": {files{firmware: ""}, false},
		"a random address":    {files{net + "eth0/address": "9", net + "eth0/addr_assign_type": "1"}, false},
		"an added card":       {files{net + "a/device": "", net + "a/addr_assign_type": "0", net + "a/address": "9"}, false},
	} {
		if got := original.differ(signsWith(c.changes)); got != c.differ {
			t.Errorf("%s: differ is %t", name, got)
		}
	}
	link := filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(dir, link); err != nil {
		t.Fatal(err)
	}
	if here := readMachineSigns("/", dir); here.differ(readMachineSigns("/", link)) {
		t.Error("a link to the directory is taken for an image")
	} else if !here.differ(readMachineSigns("/", t.TempDir())) {
		t.Error("an image that is mounted elsewhere is taken for its original")
	}
	if (machineSigns{}).differ(original) {
		t.Error("a note of the last release is taken for another machine's")
	}
}
