# A full file system closed a new class connection

- **Found by:** an independent tester, a model.
- **Symptom:** A client's first connection for a class was closed, and the 100 packets that it had written were in no counter.
- **Cause:** The port created the class's input file between `accept` and passing the connection to the holders, and closed the connection if that failed. The same step made a kill in that interval likelier.
- **Fix:** The connection is held first, and stays unread until its file exists. The port tries every 100 ms, and a successor does the same. Other connections go on.
- **Rejected design:** Creating all four files at the start takes 6 GB more for 32,768 hosts.
- **Also:** `suvi run` never ended after one of its class connections had closed, because its host took that for the end of the main one. It now connects again.
- **Tests:** `ClassConnectionWaitsUntilItsFileCanBeCreated`, `test_run_goes_on_after_a_class_connection_closes`.
