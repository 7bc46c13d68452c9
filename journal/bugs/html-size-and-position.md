# HTML lost scaled text, and ignored positions without a warning

**Found by** the tester of the document fixes and by the author of the HTML reader.

| Symptom | Cause | Fix |
|---|---|---|
| Text of one pixel that is scaled up was left out | The size ignored transforms, zoom, SVG viewports and the root's font | The size has an upper bound of their factors |
| Covered text was read, and positioned text kept its source order | No layout | Siblings with stated coordinates are compared, and one column or row is sorted. Any positioning gets a warning |
| A fragment that ends with untagged paragraphs kept its tags | It resembled Markdown | It is Markdown only with Markdown's syntax or an unknown tag |
| Text was left out under a `noscript` or Less style, a resolution query, in an object or a shadow root, or in a descendant that undoes its ancestor's indent or overflow | Each counted as hidden | Each follows the browser |

**Limits.** Sorting all boxes by their tops would interleave columns, so other arrangements keep their order. Text that only an unsupported rule displays is still left out; the README lists it. Text that needs a second look is extracted twice.

**Tests.** The HTML tests in `tests/documents/test_documents_appearance.py` and `tests/documents/test_documents_visible_text.py`.
