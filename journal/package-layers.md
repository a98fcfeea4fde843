# The direction of imports

## Problem

`backup`, `bulk` and `jobs` imported `table/catalog`, and `backup/restore` six packages of `table`, while `table` imported all three directories. Go saw no cycle between packages, but a reader could not order the directories. Twelve of the directories in `internal/` had under 120 lines.

## Options

| Choice | Options | Decision |
|---|---|---|
| The cycle | Move the three directories into `table/`; move what they need out of it | They needed only the catalog's JSON values and clock resets, and know nothing of tables. Those are now `internal/metadata`. `restore` does need tables, so it lies above `table` |
| Small packages | Merge them into one; group their directories | One package would give every importer Pebble's `vfs` and the system calls. They are under `base/` and, if they concern the operating system or the Go runtime, `platform/` |
| The check | A depguard rule for each directory; one ordered list in a test | 27 directories would need 351 denials. `test/lint/imports_test.go` has the list, and also reads the files of other build tags. depguard keeps the stricter rules, such as that `table` never imports `store` |
