# One guarded way to write a user's files

`-o` had guards that other flags lacked, and each of those destroyed something. Now there are two parts, and commands only call them.

- `client.Disk` decides what may be replaced. It knows the build's sources, what this command has written, and the record of earlier outputs. It compares inodes, since links, mounts and disks that ignore case give one file many names.
- `filetree` carries that out. It writes all in a locked scratch directory, asks the guard, and then moves. It checks what each move has really taken away, and syncs.

| rejected | why |
| --- | --- |
| The record of outputs for events and timelines too | A log that was cut short has no known digest, and each file of 0.8 would be refused. Their text says what they are. |
| Catching SIGHUP in order to clean up | It leaves SIGKILL and a loss of power. |
| A scratch directory elsewhere | A rename does not cross disks. |
