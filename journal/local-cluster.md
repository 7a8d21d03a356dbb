# Ports, locks and credentials of a local cluster

## A dead node's port must stay free

`quarry up` leaves a dead node dead, and its `argv` may start it again minutes later at the same address.
Meanwhile other clusters start on the same machine: the tests run up to twelve at once.

| option | why not |
| --- | --- |
| Bind port 0 and keep the number | The kernel gives that range to outgoing connections too, so any client can take a dead node's port. |
| Hand the node a listening socket | A node started from its `argv` has no parent to hand it one, and a dead node would accept connections and never answer. |
| A random port outside that range, probed once | Another `quarry up` finds a dead node's port free, or probes the same port before the node binds it. |
| The same, and `up` binds that port for UDP while it lives | Chosen. Every Quarry process claims UDP first, so the claim is exclusive. It does not hinder TCP, needs no shared file, and ends with its process. |

These were weighed by reasoning, not measured. A program other than Quarry can still take the port.

## The lock is on the directory

Emptying a node's directory is how a disk is lost, and a lock file would go with it. `flock` on the directory
itself leaves nothing inside. A process that was just killed holds its lock until it has finished dying, so the
next one tries for 2 s before it says that the directory is in use.

## TLS checks the node's name and role

A serving node's certificate has the DNS name `NAME.ROLE.quarry.invalid`, and a client asks for that name. So
the standard verification does all the checking, and addresses can change without new certificates.

In TLS 1.3 a client finishes its handshake before the server has judged its certificate, so a refusal can arrive
as a reset connection, which looks like an unreachable cluster. The client therefore checks its own certificate
against its own authority first. With another cluster's authority it fails on the server's certificate, which is
never ambiguous.

## Time to `ready`

One run each, on 32 cores that other work kept at a load average above 100, so these are upper bounds.

| builders | ready | stopped | memory |
| --- | --- | --- | --- |
| 4 | 0.9 s | 0.14 s | |
| 100 | 2.2 s | 0.43 s | |
| 1,000 | 18 s | 3.8 s | about 10 GiB |

On a quieter machine, 400 builders were ready in 4.0 s and 1,000 in 12 s, and `status` took 27 ms with either. The guess was
that starting the processes one by one is the cost, but all 1,000 had started after 3.5 s. In the rest, hundreds of builders
wait for the kernel's one lock on mounts, each making and probing its sandbox. Builders on separate machines do not share it.

## Holding a step in a test

A step shares no file or socket with a test, and a step that sleeps for a fixed time makes a race. So a step waits
in a `sleep` whose duration is unique, and the test finds that process in `/proc` and ends it. Its ancestors also
say which builder runs the step.
