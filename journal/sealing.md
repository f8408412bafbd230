# Sealing at the cost of a checksum

## Problem

A sealed link took 0.50 cores for each Gbit/s at an MTU of 1,500, and a link with a checksum 0.37. The cipher was GCM-SIV, because [two copies of a memory snapshot](bugs/snapshot-repeats-nonces.md) use the same sequences,
and plain GCM then reveals plaintext and its authentication key. GCM-SIV derives keys for each nonce, and libgcrypt 1.10 runs it without vector AES.

CPU ns for each 1,500-byte datagram over veth, both ends, with segmentation offload and the sockets' cost of 810:

| libgcrypt GCM-SIV | That, once for 11 datagrams | libgcrypt GCM | libgcrypt OCB | OpenSSL 3.0 GCM | libsodium GCM | intel-ipsec-mb 1.3 GCM |
|---|---|---|---|---|---|---|
| 2,800 | 1,760 | 2,200 | 1,740 | 3,010 | 3,360 | **1,240** |

## Options for a nonce that survives a snapshot

| Option | Cost | Verdict |
|---|---|---|
| 8 bytes from RDRAND, drawn once the plaintext is final | 50 ns | Other processors would need the kernel's generator, which a restore reseeds only under some hypervisors. The core would also stop being deterministic |
| GCM where RDRAND exists, and GCM-SIV elsewhere | | Two wire formats |
| A seeded XXH3 of the payload | Not measured | It has no bound on collisions among inputs that a host chooses |
| **SipHash of the header and of the payload's GMAC** | 66 + 35 ns | Chosen |

The nonce is the datagram's kind, its sequence within the key, and those 8 bytes. While sequences are unique, this is plain GCM. If one repeats, two different datagrams share a nonce with a probability of about 2^-64.
The receiver never recomputes the hash, so only the sender makes a second pass. This is our own composition of standard parts, and no cryptographer has reviewed it.

## Results

The libraries alone, on a Xeon with vector AES; ns, best of 30:

| Payload bytes | 64 | 1,438 | 8,938 |
|---|---|---|---|
| GCM-SIV, encryption | 491 | 855 | 2,539 |
| intel-ipsec-mb: GMAC, encryption, decryption | 29, 49, 41 | 66, 164, 154 | 434, 1,135, 1,057 |
| libgcrypt, for other processors: the same | 89, 210, 186 | 307, 591, 507 | 1,247, 2,574, 2,178 |

`switch-bench --duration 1500ms sealing`, nine rounds each in alternating groups of three on a busy machine, in cores for each Gbit/s at both ends: **0.41 (0.37 to 0.42), from 0.50 (0.45 to 0.56)**. Links with a checksum took 0.37.
So the gain is 1.22 times, and a free cipher would give 1.35. The target of 1.6 needs a cheaper packet path.

- The header grew from 26 to 34 bytes. Size checks therefore come every 9 periods instead of 8, which keeps them within their budget.
- The static `suvi-switch` grew from 7 to 22 MB on disk. A switch without a sealed link never touches that code.
- Without intel-ipsec-mb, a jumbo datagram is estimated to cost a fifth more than with GCM-SIV, and a datagram of 1,500 bytes a sixth less.

## With runs

The figures above and below are for stream hosts. [Runs of several datagrams](packet-runs.md#runs-of-several-datagrams) remove most of the ToRs' work for each packet. Cores for each Gbit/s at both ends, at an MTU of 1,500:

| | 0.4.0 | Single packets | Runs | And reads of whole runs |
|---|---|---|---|---|
| An EPYC with AVX-512; all at once on four shared cores, three rounds | 0.36 to 0.41 | 0.31 to 0.35 | | 0.26 to 0.29 |
| Another EPYC virtual machine; six alternating rounds, median (range) | 0.58 (0.56 to 0.65) | 0.63 (0.56 to 0.68) | 0.58 (0.51 to 0.61) | 0.57 (0.52 to 0.58) |

So the gain over 0.4.0 is 1.4 times on the first machine, and none on the second, which was not profiled. On the first, system calls take 53% of the two switches' time, the cipher 14%, copies 4%, and other user time 29%.
At 2 Gbit/s a batch has only about 53 packets, and still needs a sleep and a poll at each end, an acknowledgment, two sends and three writes. The target of 1.6 needs another eighth, which is nearly the whole cipher.
