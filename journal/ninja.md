# Driving a ninja build

## The problem

The rule is that `quarry ninja` leaves what a clean build by ninja on the user's machine would. The first design (up to f08a7e6) sent every edge to the cluster,
and brought it home only if a pattern recognised a danger: a list of programs that ask about the machine, of Python's calls for the time, of variables.
Tried as a newcomer would try it, it mixed two ABIs in one program, kept a failed download, and uploaded a git-ignored `.env`. Each list could be made longer, and none complete.
It also ran every local edge in every build, and took the builders' `/usr` for the user's.

## What we chose

**The user's disk is the truth, and every edge has a record.** A record lists what the edge found, missed and wrote. It comes from the builder's tracer or, for an
edge on the user's machine, from the same tracer run there. An edge is up to date while its record holds, so a build with nothing to do needs no cluster.

**An edge leaves only for a positive reason**: each word of its command is on a list of what is understood. A flag that is missing from the list costs speed, and never a right answer.

**The toolchain always travels.** Options without figures were weighed on paper.

| option for system files | verdict |
| --- | --- |
| Record the builder's files that a step read, and compare them on the client | The cluster would go on offering a result that the client must reject, so after an upgrade every edge stays local. Salting the retry fails again when a builder is upgraded later. |
| Send only what differs, over the builder's system | Two mechanisms, and results would still depend on the image. |
| Give each step its own root, made of the user's files | Chosen. System files are inputs like any other, the image drops out of a step's family, and a pinned compiler or another distribution is no special case. |

It was tried with GCC 13 from conda-forge, and with a client in a Debian 13 root against Debian 12 builders. The programs equalled ninja's. Conda's `ar` stores times, so its edge stayed local.

**What is sent is a guess, and the guess is checked.** A search for `#include` lines that ignores conditions finds the headers. A trial run of each tool, observed on the user's
machine, finds its own files and search path. After the step, each of its looks is compared with the disk. Sending all that git does not ignore was the alternative. It sends
what no edge needs, hashes the whole checkout, and does not cover `/usr`. On the seven projects the guess missed only links through `$ORIGIN` and Fortran's line markers, both since added,
and the directories that four Fortran sources search.

**A failure on the cluster is run again on the user's machine.** That replaces all reading of error messages, and covers limits on the stack and memory. A real compile error is compiled twice.

## Observing on the user's machine

Seccomp notification was kept, since `ptrace` fails under `strace` and breaks LeakSanitizer. It needed four things that a sandbox does not.

- A filter cannot be shed, and its calls fail once nobody listens. So a small launcher stays for as long as a server that the edge has started, and lets its calls by.
- 32-bit programs have other call numbers, which a table maps to the native ones.
- The shield against `EINTR` ([observing](observing.md)) is a `ptrace`, which LeakSanitizer needs for itself. A call of `ptrace` now ends the shield's thread, the only way to detach a process that is not stopped.
- A user without privileges gets a filter only by giving up setuid programs. An edge that starts one is stopped and run again unobserved.

Since each call waits for the tracer, a file that a clean build would not have yet is moved aside at the moment when the edge first looks for it. Finding out afterwards would have run edges twice.

## No barrier

A build's results arrive when all of it has ended, so one build for all that is ready would hold a code generator back behind every compile. One build for each level of the graph
would cost a round trip at each. The tasks that are ready are divided by the first local edge that depends on them, into at most 16 builds, and each takes along the links that wait only for it.
A project of compiles and links is still one build.

## Paths

A compile that is told no absolute path cannot know its checkout. One that is told is preprocessed a second time, unless its object shows the path anyway, and is shared only if that text
holds neither the path nor a builtin that could give it. The first design skipped this when no project file named `__FILE__`, and missed system headers. Clang names lambdas after their file,
so under Clang any means of spelling out a type counts too. A macro that holds the path without quotes is never shared, since `linux` in `/home/linux` is itself a macro.

## What went wrong

- An independent search of about 280 probes found five kinds of wrong result in the first hour: equal headers under `#import`, a time that `cp -a` had carried over, two edges that append to one file,
  owners and failed `mkdir`s, and undeclared files once the records were deleted. Each has a test now.
- Hiding the outputs of edges that the targets do not need made `ninja clean` remove nothing. An edge that may be an action now sees them.
- Making all output directories first, so that compiles find them whatever the order, made `cp -r a b` copy into `b`. They are now hidden from the edges before them.
- A test failed because its *clean* build was wrong: Meson had picked up ccache, which overlooks a header that is new on the search path.
- Reading `/proc` left no trace in a step's record, so `cat /proc/sys/kernel/hostname` was shared.
- A step that lacked one ignored header went on to another of the same name, and both were sent. An ignored file is now sent only when it was missed alone.
- After `SIGKILL`, edges ran on, and nothing knew their undeclared files. The launcher now kills them, and a file is logged before it is created.

## Left open

- An undeclared file that real ninja left can only be recognised by its times and its place. See [the last differences](ninja-differences.md).
- Observing is no cheaper than it was. See [the projects](ninja-projects.md).
