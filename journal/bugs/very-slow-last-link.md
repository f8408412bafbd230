# Delivery stops on a very slow last link (open)

- **Found by:** a model, while it varied a test of the report.
- **Symptom:** A rack's only uplink is slowed to 1 or 10 kbit/s, and a flow stops for longer than a run waits. `accounting` then fails with about 500 packets in custody, and at 1 kbit/s the report names no fault. At 30 kbit/s the flow completes, and at 10 it does so without loss once the rate returns (simulated).
- **Cause:** Not traced. The probe period still suits the link's configured rate, so the probes alone may fill it.
- **Test:** expected failure `test_flow_completes_over_a_very_slow_last_link`.
