# A test of the tracer could hang

**Found by.** A run of CI.

**How it showed.** A traced shell that stops itself stayed stopped, and its parent waited for ever.

**Cause.** The test's. The parent took a stop for the tracer for the shell's own, and sent its one SIGCONT too early. Another, sent by hand, ended the wait.

**Fix.** The parent learns of the stop from `wait`, and sends one signal. At first it repeated the signal, which would have passed a tracer that swallows one.

**Cost.** None.
