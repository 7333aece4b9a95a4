# Ninety brokers on separate machines

**Questions.** The runs of 90 brokers on one 32-core machine carry 1,350 messages a second, and every row's result there is [explained](fleet-profile.md).
Two questions are left that one machine cannot answer.

1. Do 90 brokers carry 1.5 million messages a second for five minutes, with one broker killed, one frozen and one cut off, without a wrong record?
   The clients alone need 156 cores. If the network cannot carry that rate, at which rate do the stalls stay below 5 s?
2. Are the stalls of a rack's failure, a rolling restart and a cold start (12, 6 and 58 s on one machine) the product's, or that machine's lack of CPU time?

**The smallest cluster that answers them.** Each broker needs its own machine, because the test network carries about 80,000 packets a second per machine, and
three cores, because its tunnel takes one. The clients need about as many packets, so they get 90 such machines. The stock clients and the
controllers get one machine of eight cores each. `fleet-floor` runs first, to find the rate that the network sustains.
