# The system image

## The problem

A step's identity includes the system directories: here 5.5 GB in 17,000 directories. The digest must be equal on equal
machines, differ whenever a file's content does, be ready soon after a start, and be known to be stale the moment a package
changes. A thousand builders may share a machine, whose limits here are 1,024 inotify instances and 1,048,576 watches a user:
enough for 61 builders that each watch for themselves.

## The digest

Sizes and times alone miss an edit that keeps both, and differ between equal machines. The package database misses
`/usr/local`. So contents are hashed, and remembered by device, inode, size, mtime and ctime. A file less than 2 s old is not
remembered, since a second write in the same clock tick would keep its ctime.

| on 32 cores, with a warm page cache | |
| --- | --- |
| hash everything, and set the watches | 1.06 s |
| hashes remembered | 0.34 s |

## Noticing changes

| option | verdict |
| --- | --- |
| Scan again on a timer | 0.34 s on many cores each time, and blind in between. |
| Each builder watches | Past the limit on watches. |
| fanotify on the file system | Needs root. |
| One builder watches and tells the others | If it is paused, the others use a stale image and cannot know. |
| All hold one inotify instance, which nobody reads | Chosen. |

An instance that is never read stays readable from its first event on. The kernel queues that event inside the call that
makes the change, so `FIONREAD` after a step says whether anything changed during it, with no other process involved. A new
scan uses a new instance.

The descriptor passes over an abstract socket, together with the listening socket, so every holder can serve a newcomer.
Binding the name is the lock on scanning, which needs no writable directory and leaves nothing behind.

My first version moved to the next name after any failure. The benchmark of a shared start then averaged 98 ms, far more
than an exchange on a socket. A holder that is leaving can accept a connection and drop it, and the newcomer then scanned for
itself. It now tries each name several times.

With that, 300 processes started together on a heavily loaded machine all had the same settled image after 1.1 s, and 1.3 s in a second run.
