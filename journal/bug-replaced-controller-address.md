# Brokers never learned a replaced controller's address

**Found by** an independent tester (a model); row F25.

**Symptom.** After two replacements and the third controller's failure, no failover took place although a quorum ran.

**Cause.** Controllers announced addresses only in a quorum of five, and brokers ignored those of configured IDs.

**Fix.** They always announce them, and a broker tries the configured and announced addresses in turn.

**Test.** `ControllerAddressTest`.

**Cost.** One message per connection.
