# The page of several results outlived one of them

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** After `suvi report runs` and a rerun into `runs/first`, `runs/report.html` showed the old run.
- **Cause:** A result removed only the page in its own directory.
- **Fix:** A page lists the subdirectories that it shows. A result removes its parent's page only if it is listed. A page elsewhere is a copy that stays.
- **Cost:** None.
- **Test:** `test_page_of_the_parent_directory_does_not_outlive_a_result`, `test_new_result_keeps_a_parent_page_that_does_not_show_it`.
