# Only proof shows that a process has ended

**Problem.** A FIN on an idle connection, and any later registration, counted as the end of an ISR member. A stopped proxy or a replacement
process causes the same, so a deletion or forced election succeeded while the old ISR acknowledged writes. Five tests were expected failures.

**Rule.** Evidence is the watchdog's exit report, the process's own next registration, a proven restart, or a declaration.
`experiments/explicit-exits` explores 38,416 states without a violation, and each of eight weakened variants fails. One variant first passed,
because the model had no incarnation before the member's.

| Transport of the report | Result |
|---|---|
| The watchdog opens peer connections with the broker's certificate | Not built: Netty, TLS and the private key in a second JVM |
| UDP | Not built: needs new firewall rules |
| A token in a new component of the registration | Not built: works only after finalization, and the log would hold a secret |
| The process ID is the hash of a token, which the watchdog sends in 24 plain bytes to the peer port | Chosen. It authenticates itself, and needs no format |

Linux closes descriptors from the highest down, so the watchdog's pipe has a high duplicate, like the peer sockets. That was not measured with many clients.

| Milliseconds from `kill -9` to the committed failure | 0.3.3 | Now |
|---|---|---|
| Plain | 88, 37, 44 | 60, 62, 57 |
| TLS | 59, 66, 43 | 67, 67, 57 |

That is one idle cluster per cell, on three cores of a busy machine. The medians are 8 to 16 ms higher, inside the spread of 0.3.3; these runs cannot show equality.

**Costs.** Without its watchdog a broker fails over about 0.8 s later. A member that restarted without proof, or around `cluster recover`, cannot
be declared lost, because its broker is live again. That needed the new `broker declare-stopped`. The evidence is one range of incarnations per
broker, so a later range displaces an earlier one, which at worst costs a declaration.

**Weak test.** The mutation `UNREACHABLE_ISR_COUNTS_AS_FENCED` was at first detected by one of 300 seeds, and only through a refused batch;
[a check of its own](simulator-mutations.md#rare-detections) now finds it.
The campaign has no replacement processes; `WriteFencingTest` has.

## Recovery elections beside a running ISR

Processes on copied disks could replace every member of an ISR that had lost the controllers, and elect a leader while that ISR acknowledged writes.

| Option | Result |
|---|---|
| Every election needs the evidence above | Not built: a site's power loss would need `declare-stopped` |
| Compare the peer endpoint | Misses an address that is assigned to another host |
| **Compare the peer endpoint and a hash of `/etc/machine-id`** | Chosen. A successor on the same host and port excludes a running predecessor |

The model now has four incarnations. Ignoring moves fails, and so does forgetting a move at the next restart on the new host.
A clone with the same address and machine ID equals a reboot. Containers without a machine ID are compared by address alone.
