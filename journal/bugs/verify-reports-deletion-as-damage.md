# `backup verify` reported deleted and expired files as damage

Found by a model testing the operator's tools.

**Symptom.** The command reported damage if DeleteBackup ran meanwhile, or if its time expired meanwhile.

**Cause.** It read the list of backups and the horizon only at its start.

**Fix.** After a missing file it reads them again. `lamina restore` shares the check of the horizon.

**Cost.** One listing after a failure.

**Tests.** `TestBackupThatIsDeletedDuringVerificationIsNoDamage`, `TestTimeThatExpiresDuringAVerificationIsNoDamage`.
