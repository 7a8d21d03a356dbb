# Attesting a build

Whoever received a release could not check what it was built from.

| who signs | why not |
| --- | --- |
| Each builder, in its entries. | The strongest, but it changes the stored format, and earlier entries have no signature. |
| The leader, with the cluster's authority. | The key that issues credentials would sign users' text. |
| **The client, with a key of the user's.** | Chosen. It says that the key's holder read this from the cluster, and no more. |

The statement is SLSA provenance 1. go-securesystemslib makes the envelope. Only ECDSA keys in a file are taken.

- Other tools cannot compute a directory's digest, so each file below an output is a subject too. Sources that are directories have only Quarry's digest.
- The system images are those of the build's record, so a platform that no step used is listed too. Each step's own image [takes a call](bugs/attest-misnames-the-image.md).
- A build with a step in quarantine is refused. So is a part of a command that took several builds.
- A step's builder is that of its entry, even if another has since made the same bytes again.

cosign 3.0.4 verified a right file and refused a wrong one, with
`cosign verify-blob-attestation --key key.pub --signature provenance.json --type slsaprovenance1 --insecure-ignore-tlog FILE`. The test suite checks the signature with openssl.

Sigstore's library refuses a statement with over 1,024 subjects, and cosign 4 takes only bundles. So the subjects are now split among statements, and `--bundle` wraps each. The bare envelope stays the default, since scripts read it.
The first bundle failed in cosign 3.0.4 with "accepted signatures do not match threshold": it passes over a signature whose key id it would have derived otherwise. Without that id, it verified a file from each of two statements, and refused a wrong one.

A second reader tried odd keys, names and outputs, generators, a tree of 2²⁶ paths, quarantine by builder and a killed leader, and found three faults, all mended:

- Every subject had a `sha256`, so an empty file passed for a test's empty directory, and a file that held a link's target for the link. Now only files have one.
- The statement did not say which output was asked for, though SLSA wants every external parameter.
- A key from `openssl ecparam -genkey`, or with a byte-order mark, was refused.

A name that is not UTF-8 [is refused](bugs/attest-alters-names.md). Sources that the chosen output did not need are listed too.

| steps, each with an output | wall, three runs on a busy machine | size |
| --- | --- | --- |
| 1 | 0.04 to 0.05 s | 2 kB |
| 2,000 | 0.17 to 0.19 s | 872 kB |
