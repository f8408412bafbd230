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

## Arguments
CLI11 2.1 splits `[1,2]` into a list for any option that takes several values, so `netns exec` changed its program's arguments and
`report '[a,b]'` read two directories. Tests of each kind of option found three more forms: `++` ends a subcommand, `--name=` takes the
next argument as its value, and `--topology "$UNSET"` silently skipped the check that it asks for.

| Option | Why not, or why |
|---|---|
| `allow_extra_args(false)` | Turns the splitting off, but a positional list then takes one value |
| Read the raw `argv` in `netns exec` | Mends one command, and leaves `report`, `ping` and `restart` |
| Append a null character to such arguments, and remove it in a transform on every option (chosen) | One place; no real argument can contain the character |

## htsim's time unit
The two htsim forks read `start` in different units, and no file says which. Guessing from the magnitude would misread a file silently, and
requiring the option would break every file whose starts are all 0. An error on any merge would refuse sound picosecond files, where two
of many random starts can share a nanosecond. So it is an error only if times merge and all lie within 1 µs; either sign alone is a warning.

## Which files belong together
A result's `flows.csv` was tied to its evidence by its row count. A hash of the bytes would refuse a copy with other line ends or a sorted
one, so the evidence stores a sum of hashes of the parsed rows. Older results lack it; their mean completion time in `summary.json` serves instead.

Sample files were rewritten in 227 ways that editors and spreadsheets produce. None was misread, but one rejection was luck: a `Total` row
failed only because the sum of the host numbers exceeded the small topology. It is now refused by its label and its sum.

## libyaml was not adopted
Its parser would refuse a huge nested collection without queuing its tokens. But version 0.2.5, tried through PyYAML, rejects text that people write: `[::/0]`, `{b:, c: d}`, a tab after a list's dash, a line with only a tab, and control characters.
