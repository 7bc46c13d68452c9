# An `.mht` file's style sheets were not applied

**Found** before 0.2.3, which listed it as a known issue.

**Symptom.** Text that a sheet hides was read, with a warning that the file lacks the sheet. The CSS was read as an attachment. Chromium saves even a `<style>` element as such a sheet.

**Cause.** The HTML reader got only its own MIME part.

**Fix.** `<link>` and `@import` resolve to the parts of the same `multipart/related`, by `Content-ID` or `Content-Location`. Alternate and disabled sheets do not apply. A sheet that the file lacks still gives the warning, also if it is alternate or disabled.

**Cost.** Imports beyond 16 levels or 8 MiB are not applied, with a warning.

**Test.** `test_mht_applies_its_enabled_style_sheets`.
