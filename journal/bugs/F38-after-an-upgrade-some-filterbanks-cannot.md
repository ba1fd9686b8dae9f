# F38: After an upgrade, some filterbanks cannot be continued. A node that is refused says nothing, and spoils its folder

## Status

The filterbanks are fixed. The refused node is open, and its suggested fix is untried.

## Who found it

An independent test of the operator's tools, at d8f0b98b.

## How it showed, and its cause

### A new node that an old cluster refuses says nothing, and spoils its folder for the old release

- **Kind.** Other broken promise. P94, P145.
- **It takes** one node that starts with the new binary too soon, as when it crashes after `install`.
- **What happens.** The node logs "started", and nothing more in 35 s. It neither joins nor ends. The old release then refuses the folder: "the data has format 2". So the node cannot return to its cluster with its blocks.
- **Repeats.** 4 of 4.
- **Cause.** The shell logs a refused link only at the level `debug`. A guess for the folder: the periodic `Store::shrink` begins a new journal, although no controller has accepted the node.
- **Fix.** Write nothing to an older store before the first view. End with the handshake's reason.
- **Test.** `test_operating_upgrades.py::test_a_new_node_that_an_old_cluster_refuses_changes_nothing_and_says_why`

### P147, P110

- an upgrade, with a parameter `source_name`
- The changelog's step cannot continue a set of filterbanks. Their headers say `beam0`, `beam1`, and `--source-name` gives all the same name.
- Fixed: `--source-name 'beam{beam}'` gives those names.

### P110, P84

- an upgrade, with about 3 starts in a million
- A filterbank is refused: "it was begun with another header".
- `tstart` is now rounded twice, so its last bit can differ. Fixed: it may differ by that bit.

## Tests

- [test_kept_data.py](../../tests/formats/test_kept_data.py), for the filterbanks
- [test_a_new_node_that_an_old_cluster_refuses_changes_nothing_and_says_why](../../checks/finds/operating/test_operating_upgrades.py)
