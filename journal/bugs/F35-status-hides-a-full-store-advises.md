# F35: `status` hides a full store, advises emptying a sound one, and shows an ended member of etcd as up

## Who found it

An independent test of the operator's tools, at d8f0b98b.

## How it showed, and its cause

### After the cluster has shrunk, a full store is not shown, and its alert gives no warning

- **Kind.** Other broken promise. P58, P196, P164.
- **It takes** a plain drain, or restarts with less `--disk`, or the death of a host.
- **What happens.** The disks are full, and ingress is held. `retune_store_used_ratio` stays at 0.62 to 0.70, or at 0.35 to 0.45 with less disk. RetuneStoreFilling needs over 0.7, so it gives no warning before a live source loses samples.
  Neither `status` nor the waiting `feed` says that the disks are full.
- **Repeats.** 4 of 4, for each of three cases.
- **Cause.** `RunStatus::store_used` and `waiting_for_room` go by `marks.limit`, which never falls. `is_half_full` already allows for that.
- **Fixed.** The limit in `status` goes no further than the disks in service can hold, and `status` names full disks once input has stopped.
- **Test.** [test_room_by_host.py](../../tests/storage/test_room_by_host.py)

### P58

- a node with another cluster's folder
- `status` says that the control store has lost commits, and advises emptying it and the nodes' folders. The store is sound.
- **Fixed.** `dissents` did not compare `Head::cluster`. `status` now names the node.
- **Test.** [test_foreign_folder.py](../../tests/operating/test_foreign_folder.py)

### P58, P193

- a restart of a member of etcd
- A confirmed `status` shows a member as up that ended before the request. A script that restarts members in turn would go on too soon.
- **Fixed.** The survey ran only every 2 s. The controller now asks those members again that it last found alive, before it sends a status.
- **Test.** [test_etcd_members.py](../../tests/control/test_etcd_members.py)

## Cost

Just after a member has frozen, a status takes up to 1 s longer. One that is not confirmed waits only 0.2 s. While 16 wait, further ones show the last survey.
