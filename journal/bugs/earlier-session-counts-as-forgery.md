# A datagram of another session was counted as `authentication`

- **Found by:** an independent check that wiped and partitioned machines. One run counted 5 genuine datagrams, and another run also had some. Nothing was lost.
- **Symptom:** `ignored_datagrams.authentication`, or `checksum` without a key, rises after a restart or a partition, and sends an operator looking for a wrong key or a forgery.
- **Cause:** Only a 6-bit hint told sessions apart. In one session change of 64, the hints were equal, and every datagram in flight failed its authenticator.
- **Fix:** Between machines, the sequence on the wire is masked with 32 bits of the session. Under another session's mask it is random, so a datagram that fails its authenticator is counted as `session` unless its sequence is within 65,536 of the newest. One session change in 2 million is still miscounted, and one in 32,768 on a link that is lossy enough to repeat datagrams.
- **Rejected design:** A session id in the header. It would cost each datagram between machines 4 bytes, and the size checks another period. Remembering earlier sessions' keys cannot help a restarted switch, which has none.
- **Cost:** Damage to the upper half of the sequence is counted as `session`, as damage to the hint always was.
- **Test:** `SessionTest.RejectsReflectedAndEarlierDatagrams`, `SessionTest.DamageWithinTheSessionIsNotCountedAsAnotherSession`.
