# A link that loses 25 to 33% is left late (open)

- **Found by:** a model's reading of the link's loss test.
- **Symptom:** A link that loses 27% keeps its traffic although a healthy path is two links longer. At 31% it is left after about 1,600 datagrams. Nothing is lost, and a path of at most one more link takes over at 2.5%.
- **Cause:** A link that loses 25% must stay available for the balance promise, so the test tolerates 30%, and needs 16 losses beyond that.
- **Fix:** None is possible near 25%. To mistake such a link once in 100,000 datagrams, any test needs about ln(100,000) / D datagrams for a loss of p, where D is the Kullback-Leibler divergence of p from 25%. That is 11,000 at 27%, and 1,800 at 30%. A lower tolerance would only move the range in which the link is never left.
- **Test:** `KnownIssueTest.LinkThatLosesOverAQuarterIsLeftWithinFiveHundredDatagrams`.
