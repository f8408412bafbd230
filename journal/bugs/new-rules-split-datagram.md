# New class rules let the rest of a datagram overtake its beginning

- **Found by:** a model's independent test, in about one of 130 `apply` commands beside a TAP host that sent fragmented UDP.
- **Symptom:** A datagram's later fragments arrived before its first ones, and once a later datagram did. Nothing was lost.
- **Cause:** The steering program stored a datagram's class only if it differed from the rules. When `apply` replaced the program between two fragments, the rest took the queue of the new class.
- **Fix:** It stores the class of every open datagram.
- **Failed attempt:** With the old key, a fragment then followed another class's datagram with the same identification. The key now has the DSCP too.
- **Cost:** With over 32 datagrams in the middle of their transmission, any can displace an entry, not only those that change their class.
- **Test:** `TapSteeringTest.LaterFragmentsFollowTheirFirstAcrossNewRules`.
