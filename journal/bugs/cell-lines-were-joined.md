# The amounts in a cell's lines left their items

**Found by** the clients tester.

**Symptom.** A Word or HTML row with a list of items in one cell and their amounts in the next read `| Rent Cleaning Parking | $500 $70 |`. The model gave the parking's amount to the cleaning, `compare` missed a moved empty line, and "12" above "150" became "12 150".

**Cause.** Every cell was joined into one line.

**Fix.** If a cell lists amounts of one unit, and all cells of its row have equally many lines, each line becomes a row, as in the file's PDF. Otherwise semicolons separate the amounts if a line is empty or two digits would meet; elsewhere they would be false changes against a PDF.

**A regression of the first version,** found by the tester of the fixes: it split "Rent" above "(monthly)", a label beside a deleted and an inserted amount, and one beside amounts of two units. A limit of 40 bytes a line also made an insertion change the whole row; it now applies only beside an empty line. The repair ignored each line with a deletion, so an edited amount changed the row too; a line's current text counts now.

**Rejected.** A mark for every line break would change each quotation from a cell of prose, and each comparison with a PDF. Pairing lines of different counts is wrong if a label wraps, or the cell is centred.

**Still open.** Lines of text beside lines of text are joined.

**Cost.** A comparison with a text that 0.3.0 converted lists such rows as changed, until that file is uploaded again.

**Test.** `test_amounts_in_the_lines_of_a_cell_stay_with_their_items`.

## `compare` listed an unchanged amount

**Cause.** A regression of that fix. After "$50" became "Included", the cell was no list, so one version had two rows and the other one, with another order of words.

**Fix.** `JoinCellLineRows` joins edited rows by columns if the other version has one of the joined cells, and they have a column of numbers and no empty cell. Rows with equal words stay, so that a merge of rows is still a change.
Each of 400 random Word and HTML rows with one amount replaced by words then had exactly that change.

**Rejected.** A list of words that count as amounts would miss "At cost". Splitting beside any word would split "Security" above "Deposit" beside "$900" above "Refundable".

**Cost.** The redline has such lines as one row, as the file has.

**Tests.** `ComparisonTest.ReportsOnlyTheEditedAmountOfLinesThatOneVersionJoins` and `test_amount_that_becomes_a_word_is_the_only_change`.

## Lines of text

**Failed attempt.** Rows for any cells with equally many lines passed the expected failure. They also paired three items with the three lines of an address, and changed the order of words in an exported answer's table. Five other tests failed, and it was undone.
