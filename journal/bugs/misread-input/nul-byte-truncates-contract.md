# A control character hid code from a contract's reviewers

- **Found by:** an independent model-run test of contracts.
- **Symptom:** Everything after a NUL in a comment was dropped, `PROTECTED_PREFIXES` included.
- **Cause:** The scanner takes NUL for the end of the file, and a lone CR for the end of a line.
- **Fix:** Format 2 already refused NUL. New approvals and `contract test` now also refuse every other control character
  but tab, LF and CRLF, the Unicode separators and the direction controls. Installed sources still load.
- **Cost:** A string needs an escape for these characters.
- **Tests:** `TestSourceThatIsDisplayedDifferentlyIsRefusedButStillLoads`. The original script passes.
