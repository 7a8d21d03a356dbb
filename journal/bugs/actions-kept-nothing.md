# An action's image and inputs were collected under it

**How it showed.** An image that actions named every second was gone a retention time after its `put`. Actions that waited for longer than that time lost their inputs. Bazel exited with 34.

**Found by.** A tester of the connectors.

**Cause.** Only what a client asked about was stamped, and only then. The ledger knows of no action, so none holds collection back.

**Fix.** `Execute` stamps all that an action names, at its start and again in each epoch. A gateway remembers which directories are whole in the present epoch.
A look-up that hits an action with an image reads the action, and stamps the image. An action whose image is gone is refused by name.

**Tests.** `TestAnImageIsKeptWhileActionsNameIt` and `TestAWaitingActionKeepsItsInputs`.

**Cost.** Each gateway walks each tree in use once for each period and each election; unmeasured.
