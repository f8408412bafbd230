# The manual's key rotation overwrote the key in use when it was repeated

- **Found by:** an independent tester, a model.
- **Symptom:** The first machine got the new content under the old name, refused the file, and had no link after its next start.
- **Cause:** The procedure began with `suvi.key` and `new.key`, and ended with `new.key`.
- **Fix:** It reads the present name from the file, and makes a new one.
- **Test:** `test_procedures_of_the_manual_lose_nothing` runs it twice.
