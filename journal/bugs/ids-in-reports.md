# Ids reached a report and a stripped result

Status: fixed by [keeping labels private until they are named](../private-until-named.md), which deleted the rules and tests below. Contacts in a column called `line` or `station` are shown again.
Cases: pages-5, analyst-3, analyst-8, analyst-19

**Found by** independent testing of the pages and of the analyst's figures (model-run). All 3,000 ids of a mode called `card_day_id` were in the report and in the stripped result. An e-mail address that had hidden last week's stations was printed this week under "Vanished stations". 400 omitted birth dates stayed in `dates`. `07700 900005` and `2001:db8::1:5` were shown.

**Cause.** One look at the name's last noun, and one at today's labels, decided for everything that a page or a copy takes from a mode.

**Fix.** `privacy.why_hidden` now also looks at the whole name, at the size of a kind, and at the earlier result's labels, with more forms of contact.

- Hiding every name that speaks of people would hide `card_type` and `rider_category`, which the manual shows. So a type, class, kind or category of people stays shown, up to 200 labels.
- `fare_id` with 3,000 labels has nothing in its name. Only its size gives it away, so a size may now hide a mode. It still never shows one.
- The first fix guessed whose `dates` they were: a mode's with exactly as many labels. A second tester (model-run) broke that both ways. `date_of_birth:date` makes a mode called `date`, which was shown, and `date_of_birth:weekday` fills `dates` from a mode of seven labels.
  And six hidden operators took six dates, and the warning of a missing day, with them. Now a result records `dated_by`, and a mode is judged by its column's name too. The guess remains only for format 1.
- Hiding every part of a column that speaks of people would hide the hours of `card_tap_time`. So those are shown, and only its dates are kept back.
- A third tester (model-run) found all 300 dates of `subscriber_since:date` in a stripped result: the list of words lacked `subscriber`. It now has more words for people, words for joining such as `signup`, and any name that ends in `since`.
  `commuter` was left out, since it would hide `commuter_line`. It is still a list, of English words. Test: tests/client/test_words_for_people.py.

## A list of words for people can never be whole

`Geburtsdatum:date` makes a mode called `date`, which was shown although a mode called `Geburtsdatum` is not: the part laundered the name. So dates now follow the rule that modes do, and are people's unless plainly not (`results/dates.py`).
The name must speak of events, or the column must give hours over a few months at most. Under any name they must run as a calendar does: days of birth are scattered, or span a generation.

Labels now speak too: hashes, UUIDs, long numbers, over 20 numbered kinds, a word for people with a number, and a mode with as many labels as the cards and the same totals.
`inspect` hid only the longest mode's labels, and so printed cards where there were more stops; it now also hides those whose name speaks of people. Tests: tests/client/test_what_labels_give_away.py.

The best sign, that each card has one label of the mode, was not built. A low-rank model does not show it, so the load would have to count it, and earlier results would lack it.

## Dates in other spellings

Independent testing of the fix (model-run) found 300 scattered dates of `hire_date` in the report and the stripped result, when they were written `31/01/1984`, were timestamps with a zone, or had one label `unknown`.
The rule asked `calendar.days_of`, which answers only where every label is an ISO date. That is right for comparing by weekday, and wrong for hiding.
Under the name of a time, labels are now read with the input's own spellings, and judged if most are dates. Where day and month can be swapped, a calendar under either order is one.
`hour` and `starttime` became plain names for a time, so that a period's hours stay shown. Test: `dates_are_judged_alike_however_they_are_spelled`.

Dates such as `1975年1月6日`, `06JAN1975` and `06011975` were still shown. Labels are now read with the job's `--time-format`, Excel's and Unix's numbers included, and with any marks between day, month and year.
Those with the names of months in another language cannot be shown to be a calendar, and are hidden. A first rule for them also hid `1st quarter 2024`, so they must have several such names.
Conversely, over 20 stops like `Cardiff Bay stand 7` or `Ticket gate 12` were hidden as cards with numbers. A short number after a word such as stand or platform is now the place's.

**What it cannot see.** Short numbers or words under the name of a place, where no other mode is the same people; and people's dates that fill a calendar under a name such as `start_date`.

**Tests.** tests/cli/test_private_dates.py, and tests/client/test_privacy.py. Its other half keeps dates, times and stops' codes such as `de:08111:6115:1:1` from being taken for contacts.

**Cost.** More modes are hidden by default, such as stop codes of nine digits or more that begin with 0, stops with UUIDs or codes of ten digits, over 20 numbered fares, and `Datum:date`. `--show-mode` and `--omit-mode` overrule that.

**What no such rule could fix.** A year of cards' start dates and a year of trips' dates are the same labels under the same name, and cards numbered from 5000 under `origin` are the labels of stations.
Counting in the load whether each card has one label would not settle it. It holds for harmless modes, such as a card's fare or a weekly ticket's origin. And it fails for ids: with no other mode of people there is no card to count by.
A table of stations' counts and one of people's can be the same file, byte for byte, so any rule that shows the first shows the second. Only hiding every mode by default would be safe, and would leave no report.
Likewise `06011975`, in a job without a format, is as good a number as any.
`test_cards_that_are_numbered_and_named_as_stations_are` and `test_peoples_dates_that_fill_a_calendar_under_a_plain_name_are_kept_back` were expected to fail.

## Reading dates by the job's format made two faults

Independent review (model-run) found both.

| How it showed | Cause | Fix |
|---|---|---|
| Under `--time-format unix`, hire dates such as 19840312 were shown if one was 0. | As seconds they are five days of 1970, and no other reading was tried. | A format of numbers fits any number, so either reading hides them. |
| Weeks such as `w/c 31 Mar 2025` were hidden. | Words before a date made it unreadable, and such dates are hidden. | It is read, and judged as any other. So are `7th January 1975` and `07Jan75`, which were shown. `W02 Jan 2024` is no date. |

A second review named more spellings that were shown: `March 12th 1984`, `Mar. 12, 1984`, `12 Mar 84`, `1984-Mar-12` and `D12 Mar 1984`. English months are now read in any of the three orders. As a cost, hours that are written like `12 Mar 08` are hidden.

Dates with months' names in another language stay hidden. **Tests:** `peoples_dates_as_numbers...` and `dates_among_words...` in tests/client/test_what_labels_give_away.py.
