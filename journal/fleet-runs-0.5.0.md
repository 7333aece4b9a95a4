# Runs of 0.5.0 on many machines

## Questions, written before each cluster was started

1. **A quarter of the fleet, unchanged.** What does a broker wait for when it is "unable to append for 1.5 s", and what stalls a coordinator's state thread every 5 s?
   Both were seen only on separate virtual machines, whose disks, network tunnel and hypervisor one machine lacks. 24 brokers are the fewest that hold three groups of 10,000
   at the fleet's 444 partitions, 16,667 messages a second and 3,500 connections per broker.
2. **The same quarter, with the first changes.** Do the batching delay, the eviction and the moves of leaderships act on machines whose network costs CPU time for each packet, also
   after a coordinator's kill? One machine has no such network, and a mistake found here costs a quarter of what it does at full size.
3. **The full size, 0.4.0 beside 0.5.0.** Is the tail at 1.5 million messages a second gone, also when a coordinator is killed and a broker frozen, and with 4,500 producers?
   Do 1,008 brokers stay stable? The quarter cannot tell: there, three coordinators are an eighth of the brokers, and their leaderships overload the rest.
   The machines have four cores, and one is taken offline for the hard case.
