# Justified prose in narrow columns was read as a table

**Found by** the clients tester. Release 0.3.0 has it too.

**Symptom.** In a PDF with two or three justified columns, words were repeated and reordered, without a warning.

**Cause.** A stretched line stayed whole only with two equal gaps before lower-case words. Other lines became cells, and a word across two columns was repeated.

**Fix.** A line starts no table if its gaps are equal and have space characters, it reaches both edges of nearby prose, and the next line's first word would not have fitted into it.

**Results.** Of 28 PDFs from LibreOffice with two or three columns, 9 had the words of their source in order, and now all have. Their 1,049 false table rows are gone.

**Failed attempt.** The first version measured the stretch beyond the space characters. A table whose columns are typed spaces then read as prose, which its own test showed. The first two texts of the regression test passed without the fix too, and were replaced.

**Regressions of the second version,** found by the tester of the fix. A Courier table with two spaces between its columns read as prose, and so did a table's first row with a long label. A gap now needs one space of ordinary width, and a next line with wide gaps must be stretched too. A table's headings at the right edge of prose joined that paragraph, because the left edge was not checked. So an indented first line now reads as before the fix.

**Cost.** None known. A scan has no space characters, and reads as before. So does a PDF that widens the space character itself.

**Tests.** `test_justified_lines_of_few_words_are_no_table` and the test after it.
