# Resetting a misspelled default succeeded (W7)

**Found by** an independent tester (a model), in the [promise check](promise-check.md).

**Symptom.** `cluster defaults --delete-config log.retenton.ms` succeeded, and the limit stayed in force.

**Cause.** `AlterConfigsHandler` dropped unknown keys from a reset.

**Fix.** For all brokers, a key that is neither a default nor one of the three rates of Kafka's reassignment tool gets `INVALID_CONFIG`, with the likely spelling.
For one broker it still succeeds, since no such key can be set there.

**Test.** `SettingReadBackTest.refusesToResetAMisspelledDefault`.

**Cost.** A program that resets one of Kafka's other dynamic defaults gets an error.
