# K98: Time cards were ignored or contradicted without a problem entry

**Found by.** An independent tester.

**Symptom.** The configured time of day was ignored if the date had one (300 s wrong). Comments such as "local time" on the time
of day, `[TAI]` and `[millisecond]` gave errors from 37 s to 4 hours.

**Cause.** An instant remembered only its date's card, so no check saw the second card. Comments were not compared with the time
scale, and the table of units lacked ordinary spellings.

**Fix.** An instant lists every card that it was read from, and each check runs on all of them, including a new one for repeated
cards. A configured one always applies, on the day that puts it
nearest to the first card's instant. A scale in brackets is the card's unit.

**Test.** `tests/pipeline/test_exposure_time.py`: `test_configured_time_of_day_replaces_that_of_the_date`,
`test_unit_or_unambiguous_card_gives_the_midpoint`, `test_contradiction_in_any_card_of_the_time_is_named`.
