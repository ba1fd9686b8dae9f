# A100: A reader that went back to d8f0b98b changed a beam's levels in mid-file

## Who found it

An independent test of upgrades at 86724841.

## How it showed, and its cause

Each beam now has its own levels for `--bits 8`. If one beam had got its weights late, release d8f0b98b went on with other levels, and confirmed all. It passes over fields that it does not know.

## Fix

Where the beams were measured over different spectra, the provenance has a digest that d8f0b98b cannot match, so that release refuses the files.

## Tests

`files_with_levels_of_their_own_lack_what_the_earlier_release_needs` in [provenance.rs](../../crates/client/src/recording/provenance.rs)

## Cost

Such a reader can go back only by naming other files, since d8f0b98b cannot write these correctly.
