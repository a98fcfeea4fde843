# `backup init` as root left a directory that the nodes could not write

Found by a model testing the operator's tools.

**Symptom.** The command reported success, and no backup ran.

**Cause.** It lacked the check of the owner that the other commands have.

**Fix.** As root, it refuses a directory of another user.

**Cost.** None.

**Tests.** The refusals in `cmd/lamina/directory_owner_test.go`, which run only as root.
