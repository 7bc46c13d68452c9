# A wavy signature deleted a name

**Found by** the tester of the converters' fixes.

**Symptom.** A regular wave across "Signed: John Smith, Director" marked the letters under it as deleted. Version 0.2.2 read them as current.

**Cause.** Every regular wave at the height of the letters was a [strike](wavy-and-long-strikes.md).

**Fix.** A wave that starts or ends between two ASCII letters or digits of a word deletes nothing, and gives the warning about a crossing line.

**Cost.** A wavy strike of part of a word has only the warning.

**Failed attempt.** Taking a wave across whole, mostly capitalised words without digits for a signature also made "Late Charge" under a wavy strike current. Defined terms and headings are capitalised as names are.

**Tests.** `test_wave_that_ends_inside_a_word_deletes_nothing_and_has_a_warning`.
