# C76: Output stops if a source, or all clients, lose only their way to the leader

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of live changes, and one of earlier leads, at d8f0b98b.

## How it showed, and its cause

### Output stops if a source loses only its link to the leader

- **Kind:** hang. **Breaks:** P37, P39. **Takes:** one ordinary fault.
- **What happens.** The source still reaches all nodes, and so does the reader. The program has no tables. The nodes go on acknowledging, but output stops about 280 frames after the cut.
  After 37 s it stood at 150,784 tokens of 1,029,888 that were acknowledged. `status` says that the source has gone away. With the controller dead instead, output goes on.
- **Repeats:** 4 of 4.
- **Cause,** from the code. `Observed::ingested` in `controller/progress/input.rs` goes only by the sources' reports. `is_far_off` in `node/compute/serve.rs` parks every task that lies
  256 frames and two windows beyond that mark. It widens that only while the controller is silent.
- **Fix.** While a source is silent and the nodes report newer frames, raise `marks.ingested` from an inventory poll's `replicated_extent`.
- **Test:** `test_changes_source_without_leader.py::test_output_goes_on_while_the_source_is_cut_off_from_the_leader`.

### Output stops if the clients cannot reach the leader, and the nodes can (U15)

- **Breaks** P37, P39 and P40. It takes one broken path. Two other controllers and etcd stay in everybody's reach.
- Output goes on for under 6 s, to the tables' horizon, and then stands for the rest of the 50 s. If the nodes are cut off too, output goes on. 3 of 3.
- **Cause:** crates/controller/src/handover.rs counts only nodes. C9's page says so.
- **Fix:** let other controllers relay for clients. Handing over at a client's word would let any caller depose leaders.
- **Test:** `test_audit_leader.py`.

## Tests

- [test_output_goes_on_if_no_client_can_reach_the_leader](../../checks/finds/audit/test_audit_leader.py)
- [test_output_goes_on_while_the_source_is_cut_off_from_the_leader](../../checks/finds/changes/test_changes_source_without_leader.py)
