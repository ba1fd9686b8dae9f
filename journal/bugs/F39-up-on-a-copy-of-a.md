# F39: `up` on a copy of a folder harms the running cluster. An empty name keeps nodes out. A node stays unused. `[true]` discards output

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of the operator's tools, at d8f0b98b.

## How it showed, and its cause

### `up` on a copy of a folder removes a member of the running cluster's etcd

- **Kind.** Other broken promise. P93.
- **It takes** plain use: trying out a backup beside the cluster.
- **What happens.** `up --dir b` fails, since the ports are taken. But first it removes a member from the etcd of `a`. That member exits, and stays down.
- **Repeats.** 4 of 4.
- **Cause.** The copy has the same addresses. `running::find` goes by folder, so all members seem down. `Rejoin::readmit` then acts on whichever etcd answers, without the check that `retune rejoin` makes in `find_stopped`.
- **Fix.** Refuse if anything listens at the address of a process that is not running.
- **Test.** `test_operating_backups.py::test_up_on_a_copy_of_a_folder_leaves_the_running_cluster_alone`

### P49, P50

- plain use
- A node is taken out as the manual says, by `switch --without n0 --stop-the-world` and `drain`. Started again, it is "up", but gets no work or input. Neither `status` nor `why` gives the reason.
- `plans.without` lasts until the operator's next switch. Clear it when the node restarts, or show it.
- `test_a_node_that_was_taken_out_with_a_stall_is_in_service_once_it_is_started`

### P50

- `--name ""`, as from an unset variable
- That node joins. While it runs, no node with a new name can.
- A free number has no name, so `Roster::number_for` hands out that node's. Refuse an empty name.
- `test_nodes_can_be_added_after_one_with_an_empty_name`

### P200

- a wrong body
- `POST /api/stop` with `[true]` discards unread output. Seen once too: a body over 2 MB, a wrong method and a path that is not UTF-8 get no JSON error.
- serde reads a list as a struct. Demand an object.
- `test_a_stop_whose_body_is_a_list_is_refused`

## Tests

- [test_up_on_a_copy_of_a_folder_leaves_the_running_cluster_alone](../../checks/finds/operating/test_operating_backups.py)
- [test_a_stop_whose_body_is_a_list_is_refused](../../checks/finds/operating/test_operating_commands.py)
- [test_nodes_can_be_added_after_one_with_an_empty_name](../../checks/finds/operating/test_operating_nodes.py)
- [test_a_node_that_was_taken_out_with_a_stall_is_in_service_once_it_is_started](../../checks/finds/operating/test_operating_nodes.py)
