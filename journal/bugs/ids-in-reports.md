# Ids reached a report and a stripped result

Status: open in part.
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

**What it cannot see.** Ids under a harmless name, such as 50 cards in a column called `fare` or any number in one called `station`, and telephone numbers stored as integers.

**Tests.** tests/cli/test_private_dates.py, and tests/client/test_privacy.py. Its other half keeps dates, times and stops' codes such as `de:08111:6115:1:1` from being taken for contacts.

**Cost.** More modes are hidden by default, such as stop codes of nine digits or more that begin with 0. `--show-mode` and `--omit-mode` overrule that.

What it cannot see is `test_ids_under_a_harmless_name`, which is expected to fail.
