package guard

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
)

// reserveInstance holds a user's builders to half of that user's inotify instances,
// since the system image cannot be watched without one. A reservation is a name in the
// abstract socket namespace, which the kernel frees when its holder dies.
func reserveInstance() (io.Closer, error) {
	setting, err := os.ReadFile("/proc/sys/fs/inotify/max_user_instances")
	if err != nil {
		return nil, err
	}
	var instances int
	if _, err := fmt.Sscan(string(setting), &instances); err != nil {
		return nil, err
	}
	const maxReserved = 8192
	for i := range min(instances/2, maxReserved) {
		name := &net.UnixAddr{Name: fmt.Sprintf("@quarry-guard-%d-%d", os.Geteuid(), i)}
		if reservation, err := net.ListenUnixgram("unixgram", name); err == nil {
			return reservation, nil
		}
	}
	return nil, errors.New("other builders hold half of the inotify instances")
}
