# The ToR's packet path

## Problem

On 32 EPYC cores a packet of the reference swing takes 7.7 µs of user time in its two ToRs, where 0.4.0 takes 6.9 and a model without recovery 1.4. The profile is flat.
