# Starting a step

## The problem

A step needs its own mounts, processes, IPC and network, and the target is 5,000 steps a second on 32 cores. Go's
`os/exec` can make namespaces but cannot run code between the clone and the exec, and `/proc` must be mounted from inside
the new PID namespace. The step cannot be PID 1 itself either: PID 1 ignores `kill $$`.

All figures are from a 32-core virtual machine that other work shared, one run each. A plain `true` takes 1.4 to 1.5 ms there.

## Who is init

| option | verdict |
| --- | --- |
| Run the Quarry binary again for each step | Not built. Starting the sandbox that way, once, takes 16 ms with its probe. |
| A small C helper | Not built: a second toolchain, or a checked-in binary. |
| `fork` the supervisor | Not built: it copies a Go heap's page tables for each step. |
| `clone3(CLONE_VM)` onto a private stack, running a prepared list of system calls | Chosen. About 15 lines of assembly an architecture. |

The policy is then data, written in ordinary Go (`script.go`), and the code that runs without the runtime is one short file.

It crashed under `-race`. I had assumed that the compiler does not instrument the wrapper through which assembly calls a
Go function. `go tool objdump` showed `racefuncenter` in it, which switches to the stack of a thread that init does not
own. Init is now entered through a function value, which has no wrapper.

## Which namespaces are new for each step

The first version made a mount namespace for each step. It reached 2,600 to 2,900 steps a second with its directories
on tmpfs, and in a profile its processes used about a third of the cores. Clock readings between init's calls, in µs:

| | alone | 32 at once |
| --- | --- | --- |
| copy the mount namespace, make the IPC namespace | 190 | 1,090 |
| mount the overlay | 237 | 4,000 |
| mount `/tmp` | 41 | 470 |
| mount `/proc` | 41 | 1,700 |

Every call that touches mounts slowed together, which points at the kernel's one lock on mount namespaces, held while a
namespace's mounts are copied or destroyed. So mount namespaces are now lent to steps, like network namespaces: init
adds three mounts, and removes them after it has reported. A cell whose init was killed is destroyed instead.

| steps a second | tmpfs | ext4 with `discard` |
| --- | --- | --- |
| new mount namespace, overlay | 2,625 to 2,870 | 685 to 2,350 |
| lent, overlay | 3,573 | 1,515 to 1,996 |
| lent, `/build` bound with no overlay | 4,205 | 4,305 |

On the disk the limit is the overlay's own directories. Each volatile mount makes three under `work`, and on this ext4,
which has no journal, freeing a directory's block waits for a discard (`blkdev_issue_discard` in the sampled stacks). No
mount option avoids them, short of dropping `volatile` and syncing the disk at each unmount. Hence the path with no
overlay, for steps whose inputs are small enough to copy.

## What is left

I expected about 1 ms. A step without layers takes 3.1 ms, of which, in µs: reading the request and starting init 410,
the IPC namespace 120, the mounts 135, clone and exec 430, `true` itself 1,230, and waking the supervisor 160. Unmounting
(870) comes after the result. An init started ahead of its request would hide about 700 µs. It was [built later](step-cost.md).

Loopback stays down. With it up, a lent network namespace would keep sockets in TIME_WAIT for the next step to find.
