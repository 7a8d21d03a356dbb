// Package tracer records every path that a step's processes look up.
//
// A seccomp filter holds each call that takes a path or lists a directory, until
// Trace has read its arguments and let it go on. The filter is inherited and cannot be
// shed, so it covers threads, children and static programs alike. Only Trace holds its
// listener. What cannot be told makes the Report Unsure: nothing is guessed. Where the kernel can log the
// commonest calls, those are not held (logged.go).
//
// It guards against mistakes, not against a step that changes a path under its own call.
//
// # When it cannot tell
//
// The result depends on the whole input tree if the step:
//
//   - looks up more than 200,000 distinct paths;
//   - runs a program that it has deleted or may not read, or looks into a deleted directory;
//   - runs what is neither a #! script nor this machine's ELF, before Linux 6.7, where binfmt_misc may choose an interpreter;
//   - passes a bad pointer for a path, uses RESOLVE_IN_ROOT, or tries a call such as mount or chroot;
//   - moves a directory above a mount;
//   - opens an input while another thread, which stays busy, may still be in a call that first changes it (turns.go);
//   - runs again unobserved, since a transfer may have been cut short;
//   - uses a directory's descriptor in a process that is not dumpable, unless the builder is root.
//
// # What a step can notice
//
//   - With mounts, there is a /build only if a mount is there.
//   - The directories above a mount hold only the way to it, and are read-only, except under /tmp. In a system directory, such as
//     /usr/src, the system's entries stay in view.
//   - A rename or a hard link from one mount to another fails with EXDEV.
//   - System calls numbered above 471 fail with ENOSYS, and the step cannot install a seccomp listener of its own.
//   - A process that handles a signal such as SIGCHLD or SIGALRM without SA_RESTART is put under ptrace until its next exec, so
//     that observing it causes no EINTR. A debugger or LeakSanitizer then cannot attach to it, and a signal does not interrupt
//     its open of a named pipe. A signal that is ignored wakes it too. The call that this ends is repeated or finished, but not
//     splice, recvmsg, a wait with a timeout and the like, nor if another thread takes the signal. See Conduct.Woken.
//   - A handler for a request to end, such as SIGINT or SIGTERM, gets no such care, and can cause EINTR. On arm64, any handler
//     can.
package tracer
