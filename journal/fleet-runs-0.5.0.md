# Runs of 0.5.0 on many machines

## Questions, written before each cluster was started

1. **A quarter of the fleet, unchanged.** What does a broker wait for when it is "unable to append for 1.5 s", and what stalls a coordinator's state thread every 5 s?
   Both were seen only on separate virtual machines, whose disks, network tunnel and hypervisor one machine lacks. 24 brokers are the fewest that hold three groups of 10,000
   at the fleet's 444 partitions, 16,667 messages a second and 3,500 connections per broker.
2. **The same quarter, with the first changes.** Do the batching delay, the eviction and the moves of leaderships act on machines whose network costs CPU time for each packet, also
   after a coordinator's kill? One machine has no such network, and a mistake found here costs a quarter of what it does at full size.
