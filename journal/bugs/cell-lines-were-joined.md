# The amounts in a cell's lines left their items

**Found by** the clients tester.

**Symptom.** A Word or HTML row with a list of items in one cell and their amounts in the next read `| Rent Cleaning Parking | $500 $70 |`. The model gave the parking's amount to the cleaning, `compare` missed a moved empty line, and "12" above "150" became "12 150".

**Cause.** Every cell was joined into one line.

**Fix.** If a cell lists amounts of one unit, and all cells of its row have equally many lines, each line becomes a row, as in the file's PDF. Otherwise semicolons separate the amounts if a line is empty or two digits would meet; elsewhere they would be false changes against a PDF.

**A regression of the first version,** found by the tester of the fixes: it split "Rent" above "(monthly)", a label beside a deleted and an inserted amount, and one beside amounts of two units. A limit of 40 bytes a line also made an insertion change the whole row; it now applies only beside an empty line. The repair ignored each line with a deletion, so an edited amount changed the row too; a line's current text counts now.

**Rejected.** A mark for every line break would change each quotation from a cell of prose, and each comparison with a PDF. Pairing lines of different counts is wrong if a label wraps, or the cell is centred.

**Still open.** Lines of text beside lines of text are joined. If an edit turns one of two amounts into a word, `compare` lists the other as changed too.

**Cost.** A comparison with a text that 0.3.0 converted lists such rows as changed, until that file is uploaded again.

**Test.** `test_amounts_in_the_lines_of_a_cell_stay_with_their_items`.
