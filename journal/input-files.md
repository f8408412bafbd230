# Reading input files

## Problem
A flow file has up to 4 million rows and must load in under 3 s. It also comes from spreadsheets and
scripts, with any delimiter, line ending and number format, and a misread row is a wrong result.

## Speed
The test file has 4 million rows of 8 values (207 MB). With libcsv for every row, `suvi validate` took
3.8 s on a busy 32-core AMD EPYC machine, and a third of the profile was libcsv's state machine and
the copies in its callback. Wall times varied twofold with the machine's load, so the comparison uses
instructions for 100,000 rows, from callgrind.

| Reader | No quotes | One quoted field in each row |
|---|---|---|
| libcsv for every row | 644 million | 648 million |
| Rows without a quote split in place, libcsv for the rest (chosen) | 401 million | 650 million |

With every field quoted and textual ids, 4 million rows still took 4.2 to 5.8 s: libcsv was a quarter of
the profile, and the set of ids a fifth, since each insertion hashed twice and missed the cache twice.
Now only rows with a doubled quote, padding around a quote or a quoted line break reach libcsv, and the
ids go into a linear-probing table whose slots are prefetched. Together with `memchr` for line ends and
reserved tables, that gave 2.4 to 2.8 s; the four changes were not timed separately. In the profile the
split fell from 25% to 8% of a total half as large, and the ids from 21% to 5%. Transparent huge pages
made loading 1.4 s slower on this virtual machine.

fast-cpp-csv-parser was not tried: it fixes the delimiter and column count at compile time.

A topology has two forms because yaml-cpp is slow. The reference fabric validates in 0.02 s in the Clos
form, and in 0.15 s with every link listed; 65,536 links take 0.03 s and 1.0 s. The run directory
therefore stores JSON, and the switch program does not link yaml-cpp.

## Numbers
`1.400` is 1,400 in a German spreadsheet and 1.4 elsewhere. The reader accepts a number only if its
form, or the file's delimiter together with the column's type, leaves one reading.

## A mistake
Treating every row that starts with `#` as a comment silently dropped a fault whose time was the
spreadsheet error `#DIV/0!`. Rewriting sample files as spreadsheets save them found it. Such rows are
now errors.
