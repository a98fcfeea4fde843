# `lamina regions` drained a region whose name was corrected

Found by a model testing regions, on real processes.

**Symptom.** A region's nodes were restarted with a corrected `--region`, and waited. `lamina regions` with the new name, and no `--drain`, then removed one to three of them.

**Cause.** The command counted each waiting node in place of the member with its name. But the topology kept the former region until the node's next registration, up to 1 s later, and placement drains the nodes of an unlisted region every 200 ms.

**Fix.** The change that records the regions also gives those members their new region and zone.

**Cost.** None.

**Test.** `TestRenamedRegionKeepsItsNodes`.
