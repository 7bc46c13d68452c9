# Nested bullets lost their level

**Found by** the clients tester.

**Symptom.** An item below "For an extra fee:" read the same as one after that sub-list.

**Cause.** The Word and HTML readers wrote one bullet for every level, without indentation.

**Fix.** Each level adds two spaces.

**Cost.** About one token for each nested item.

**Test.** `test_nested_bullets_are_indented`.

## `compare` missed a change of level

**Cause.** Indentation was spacing.

**Fix.** A bullet is nested in the last one with less indentation. Two aligned bullets differ if both their level and their indentation do, so a list that is indented as a whole is unchanged.
Of 400 random lists with one or two inserted, deleted or rewritten items, 13 had a change of level. In the four that were read, an item of another level had taken the place of one.

**Still open.** A flat list has the text of a nested one in a PDF or from 0.3.0. If one version has no nested bullet at all, a warning names the first item that differs. Listing it, or another bullet for each level, would list every nested item against those files.
The tester of the fix found that a bullet which leaves a numbered item is still missed. Counting numbers as parents was not built: a text file indents bullets below a number where its Word file has them at the first level.

**Tests.** `ComparisonTest.ReportsABulletThatChangesItsLevel` and `test_bullet_that_changes_its_level_is_a_change`.

## A nested bullet on the first line gave false changes

**Found by** the tester of that fix: 10 of 30 lists with random levels differed from their HTML export. Below a heading, none did.

**Cause.** The converter removed the white space before every text. The first bullet lost its indentation, so its siblings read as its children. An indented list in a text file did too.

**Fix.** A first line that is a bullet keeps its indentation. Keeping that of any first line would have changed the text of every file with a centred title.

**The same kind,** found while fixing it: an HTML list that is a direct child of another list, without an item around it, was not indented. It now is. The first attempt failed its test, because white space between two blocks collapsed, and with it the indentation of the inner list's first item.

**Cost.** None known.

**Tests.** `test_file_that_starts_with_a_nested_bullet_equals_its_html`, `test_first_line_keeps_only_the_indentation_of_a_bullet` and `test_html_list_between_the_items_of_another_is_indented`.
