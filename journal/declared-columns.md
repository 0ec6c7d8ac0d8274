# A column's meaning is declared

Five bugs came from guessing what a column means. Each now has a word that is said once, and that datasets and results remember.

## Numbered days

A column `weekday` was taken to count from Monday. PostgreSQL and Spark count from Sunday, so a halved Monday was reported as Tuesday.

| Option | Outcome |
|---|---|
| The reader turns the numbers into Monday's, or into names | Not built. Exported labels would no longer join the user's table, and lists, filters and stored rows would each need the same turn. |
| **The labels stay, and the client knows their `Numbering`** | Chosen. A dataset can be told at any add, since no stored byte depends on it. |

The day alone does not settle the numbers: 1 to 5 are Monday to Friday in PostgreSQL, and Sunday to Thursday in Spark. A 0 or a 7 settles it, and otherwise the days stay numbers until `sunday=0` or `sunday=1` is said.

**Cost.** 46 of the client's tests, and 8 of the commands', had relied on the guess and now say the word. One more showed that `assign` chose 168 unnamed hours as the longest mode, so it now passes over hours by their name.

## The clock

Under `--dated-by`, any column that had the row's date in over half of the rows was a clock. Days of issue passed, and a closed station was expected at 901 taps for 1,568.
Now only the named column is one. `near_dates`, `far_dates` and `of_other_dates` are deleted. Without a mode of that column, `anomalies` scales by the periods' lengths.

**What failed.** The first version also ignored a mode of days that `--by` named. A declared outage was then listed as a closure, at 0 taps for 103. A mode that is asked for is now used if no other tells the days.

The refusal of outages that cannot be placed on a nearly equal column is a guard, and stays.

## The others

| Word | Before | Now |
|---|---|---|
| `--count-rows` | A later column `rides_left` stopped `anomalies`, `assign` and `expected`, which had no option for it. | They take it. Ignoring such a column unasked was not chosen: a feed that begins to group its rows would be counted wrongly in silence. |
| `--thousands` | A dataset of e85b66e had not noted its decimal commas, and stored a later `1.200` as 1.2. | An add to such a dataset asks at the first value like that. |
| `--as-text card` | A column of integers could never take a letter. Storing all as text [had doubled an add's time](bugs/later-adds-were-misread.md). | Only a dataset that asks pays for it. |

## A dataset's options after its first add

- Later adds may still introduce `--timezone`, `--date-order`, `--time-format`, `--thousands`, `--missing`, or an option that only lets rows through. `--thousands` and `--missing` are refused if they would change a stored cell, and `--missing` must keep the markers for which rows were dropped. `--thousands` is not checked against what an earlier release stored. Otherwise a fit is refused if it asks to read the stored cells in another way. If its own `--unknown` is written in its `--date-order` or `--time-format`, that option applies to the list alone.

## Cases that the manual leaves out

- The number in `--week-starts` may be left out if the column has a 0 or a 7. Datasets and results remember the option, and the labels stay as they are written.
