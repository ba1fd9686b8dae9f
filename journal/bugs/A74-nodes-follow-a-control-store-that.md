# A74: Nodes follow a control store that has gone back, after 64 more terms

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of the operator's tools, at d8f0b98b.

## How it showed, and its cause

### Nodes follow a control store that has gone back, once it has had 64 more terms

- **Kind.** Wrong answer. P46, P132, P59, P2.
- **It takes** more than one fault: a control store that is put back from a copy, and then over 64 starts of a controller, as in a crash loop.
- **What happens.** The nodes refuse the old store at first, and still do after 40 restarts. After 100 they join it. An update of a table that had returned is gone, and two readers disagree on 32,768 of 40,960 tokens.
- **Repeats.** 5 of 5.
- **Cause.** `TermHistory` keeps 64 terms. `extends` accepts a head that is older than all of them (`term.is_none_or`).
- **Fix.** Do not drop terms in which no node joined, or merge them into one entry. Or have a node save that it has refused a history.
- **Test.** `test_operating_backups.py::test_nodes_go_on_refusing_an_old_store_after_many_terms`

## Tests

- [test_nodes_go_on_refusing_an_old_store_after_many_terms](../../checks/finds/operating/test_operating_backups.py)
