# One dashboard for a company

**The problem.** A link to a build's page worked only on its owner's machine, so a pull request could not point at a failed build.

| option | outcome |
| --- | --- |
| The leader serves the pages | Rejected. Its address changes with each election, and rendering would share its processors. |
| The dashboard signs people on, by OpenID Connect | Rejected. Every company has a proxy that does that, with its own rules for who may enter. |
| Trust the proxy's header with the user's name | Rejected. Whoever reaches the port can send that header, and every user may read every build anyway. |
| **The proxy proves itself, by a secret or a certificate** | Chosen. The dashboard reads no name. |

The process faces a network now, so it must hold a credential that cannot run code on the builders. The role `viewer` has a list of the calls that it may make, in one place, and a new call is closed to it. One call reads and writes: asking a cache node for a blob can also stamp it, and so keep it. A viewer is refused that part.

The cluster names the address by a fact, and not in each scheduler's file, so that setting it takes no restart. It comes back with a build's id, and so costs no round trip. `wait` does not print it.
