# Links between machines: sealing, the handshake and datagram size

## The problem

A relay between two loopback addresses showed four faults of wire version 1.

| Relay | Result |
|---|---|
| Flips one bit under a valid UDP checksum | The token covered no byte of the datagram. A flipped sequence lost half of 2,000 packets, counted as confirmed; a flipped payload was delivered |
| Reads | Payloads were in clear text, beside the token |
| Drops datagrams over 1,372 bytes | Probes kept the link up, and no full-size packet arrived |
| None, but `host_mtu` differs | One large packet blocked a channel for good |

The handshake also drew a new nonce after every pause longer than the dead interval, so two switches that ran
3 ms in every 60 never finished it. And any hello with an unknown nonce ended a session, a replayed one too.

## The cipher

The budget is 0.1 core for each Gbit/s, or 1,160 ns for a datagram of 1,446 payload bytes. These are ns to seal one datagram
with a new nonce and 10 bytes of associated data, on a shared AMD EPYC with VAES, from Debian 12's libraries.

| Library and algorithm | 13 bytes | 200 | 1,446 | 8,946 |
|---|---|---|---|---|
| libsodium 1.0.18, ChaCha20-Poly1305 | 510 | 1,079 | 2,565 | 11,228 |
| libsodium, AES-256-GCM | 220 | 474 | 1,737 | 9,781 |
| OpenSSL 3.0, ChaCha20-Poly1305 | 781 | 1,001 | 1,601 | 4,595 |
| OpenSSL, AES-128-GCM | 463 | 585 | 1,252 | 5,367 |
| OpenSSL, AES-128-OCB | 467 | 524 | 757 | 2,215 |
| libgcrypt 1.10, AES-256-GCM | 219 | 294 | 774 | 3,467 |
| **libgcrypt, AES-256-OCB** | 216 | 265 | 412 | 1,075 |
| XXH3-64, for links without a key | 4 | 32 | 178 | 990 |

The first guess was OpenSSL's GCM. It misses the budget before any copy, and 460 ns of each call do not depend on the size.
libcrypto also has 398 KB of relocated data, against libgcrypt's 19 KB, which each of 832 processes on one machine would
pay although they seal nothing. OCB (RFC 7253) needs one pass and no carry-less multiplication, and libgcrypt runs it on VAES.
libsodium stays for BLAKE2b and for entropy. GCM-SIV has since [replaced OCB](bugs/snapshot-repeats-nonces.md); the figures here are for OCB.

The writer gathers records without copying. For another machine it copies each datagram once and encrypts in place, so the
cipher gets one call for each datagram. On real processes at 2 Gbit/s and an MTU of 1,500, in three rounds:

| Cores for each Gbit/s | Sender | Receiver |
|---|---|---|
| One machine | 0.276, 0.264, 0.254 | 0.265, 0.242, 0.217 |
| One machine, with a key file | 0.265, 0.294, 0.248 | 0.231, 0.224, 0.209 |
| Checksum | 0.267, 0.273, 0.267 | 0.259, 0.222, 0.233 |
| Sealed | 0.313, 0.317, 0.311 | 0.269, 0.275, 0.249 |

## The header

| Option | Sealed header | |
|---|---|---|
| The whole 64-bit sequence and a 64-bit session token | 38 bytes | 9% more of a 5 Mbit/s link's probe budget at 11 ms than the choice |
| 16 bits of the sequence, as before | 24 | Ambiguous after 32,768 losses, which is 0.4 s at 1 Gbit/s. Sessions now outlive that |
| **32 bits, expanded as in QUIC** | 26 | Ambiguous after 2^31 losses; the link then looks silent and gets a new session |

Within one machine the token shrank from 8 bytes to 6, so that header still has 16. Six spare bits of the kind byte hold
a hint of the session. Without it, every datagram in flight across a restart would count as `authentication`, which sends an operator
looking for an attack. Keys change with the sequence, every 2^22 datagrams, so there is no key update message to lose.

## The handshake

Two designs failed on paper.

1. *Answer an unknown nonce with a challenge, and start a session on any echo.* A replayed hello makes one end challenge the other,
   which answers with its own challenge, and each takes the other's echo as proof.
2. *Mark challenges, and ignore them while up.* A delayed hello of a dead process can put the two ends into different sessions,
   in which they ignore each other until the silence ends both.

So a hello states everything: the sender's next nonce, an echo of the receiver's, and the session that the sender is in. A fresh echo
from a sender in another session then proves that the receiver's is dead. A test draws 300 histories of restarts, losses and
reordering, requires convergence, and then replays each history against the final session. A further rule,
against the hellos of a neighbor that is still joining, survived as a mutant: no such hello can have the new offer, so it was deleted.

The first version counted only the hello that started a session as a sign of life. On a link whose round trip exceeded the dead interval,
the session then ended before the neighbor's first probe could arrive. Hellos count until the session is confirmed.

A wrong MAC can mean damage or another key, and only the second should be shown to an operator. An unkeyed checksum after the MAC
tells them apart, and also makes the version byte trustworthy.

The old key hashed the whole topology, so any difference read as "another key file or topology", and a fabric could not grow one machine at
a time. The key now depends on the key file alone. What must agree is a table in `link_terms.cc`. `rack_count`, `hosts` and the indexes are in it
because today's probe vectors and visited lists depend on them; growing a running fabric means relaxing those rows, and nothing in the keys.
`suvi up` waits 5 s on a disagreement instead of failing at once, because in a loop of `down` and `up` over machines the neighbor is about to change too.

## Datagram size

| Choice | Rejected alternative |
|---|---|
| Start at the configured size, and check it with real traffic | RFC 8899 starts small and probes upward. One 1,472-byte probe is 11 periods of the probe budget at 5 Mbit/s and 11 ms, and one of 65,507 bytes holds that link for 105 ms |
| A small query follows the probe, and the reply says what arrived | A probe timer takes a late neighbor for a black hole |
| Check every 8 periods | Checking on each reported loss would send a padded probe about every fourth period at 25% loss |
| 6 losses fail a size | The RFC's 3 fail 1.6% of the checks at 25% loss, and 22% at 60%; 6 fail 0.02% and 4.7%. Retrying after 8, 16, ... periods repairs those |
| Size messages have their own sequences | Each oversized probe would count as a lost datagram, and degrade the link |
| A link that fails 548 bytes pads its hellos to that size | Keeping the session but sending nothing lets the neighbor start a new one after every `hold_timeout`. The padded handshake is the probe, and both ends stay down |

Checks cost under 9 bytes a period on a loaded link, and under 18 while the size is below the configured one.

## Captures

The driver used to capture at the socket, where it now sees ciphertext. Giving session keys to the capture client would spread secrets, so
the core shows whole records to the driver instead. The client no longer joins datagrams.
