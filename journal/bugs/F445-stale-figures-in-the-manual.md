# F445: The manual had a stale figure, and contradicted itself on the upgrade

## Who found it

A reading of the manual and the journal at 572a65b0.

## How it showed, and its cause

guarantees.md gave 4.6 s for a switch behind 2 TB, which a later run had replaced. It said that samples are not heard during the upgrade's stop, while upgrades.md says that they are salvaged. The last table of known-issues.md was malformed.
The figure and the rule each stood in two places, and only one was rewritten.

## The fix

The figure now stands only in performance.md. guarantees.md agrees with upgrades.md, and the table is whole.

## Tests

None. It was only text.
