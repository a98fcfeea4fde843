# The status claimed a fault tolerance that was missing

**Found by** a model testing the store.

**Symptom.** The tolerance ignored a bad sector, a log node whose appends all failed, wiped log nodes after a leader change, and three of five log nodes in one zone. The status was healthy with no API node, and suggested `discard-ranges` during a failover.

**Cause.** The status lacked those inputs. For example, the scrub only logged an EIO, and a new leader did not know which log nodes lacked batches.

**Fix.** Any failed read [starts a repair](../damage-repair.md#the-repair), and the [topology](../node-identity.md#options) records the log nodes that may lack batches. The status reports failing appends, the zone layout and the lack of an API node. It suggests `discard-ranges` only for a confirmed loss.

**Tests.** `TestUnreadableTableThatTheScrubFindsIsRepaired`, `TestStatusShowsALogNodeThatCannotWrite`, `TestNewLeaderKnowsThatALogNodeLacksBatches`, `TestStatusShowsAZoneWithThreeOfFiveLogNodes`, `TestClusterWithTablesAndNoAPINodeIsNotHealthy`, `TestFailoverNeverReportsALostRange`, `TestDestructiveCommandIsSuggestedOnlyForAConfirmedLoss`.
