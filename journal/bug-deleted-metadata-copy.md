# A deleted copy of the metadata was not rewritten

**Found by** an independent tester (a model); row D32.

**Symptom.** Brokers appended to the unlinked file. After a restart no controller acted, and `cluster recover` refused.

**Cause.** The path was never checked, and the recovery needed at least one broker's copy.

**Fix.** Brokers check the path with each write and every 500 ms. If all brokers are named as lost, the recovery uses the controller's
image.

**Test.** `DeletedMetadataFileTest.deletedCopiesOfTheMetadataAreRewritten` and `RecoveryScenarioTest.controllersKeepTheirMetadataIfAllBrokersAreLost`.

**Cost.** Two more opens per metadata write, and two a second.
