//! A witness vouches for a store only if that has all that the last process synced.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::sync::Arc;

use super::frail_disk::FrailDisk;
use super::record;
use crate::{Store, Witness};

struct Machine(tempfile::TempDir);

impl Machine {
    fn new() -> Machine {
        Machine(tempfile::tempdir().unwrap())
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Returns the store, and the earlier process whose records it is proven to have.
    fn start(&self, writer: u64) -> (Store, Option<u64>) {
        let mut store = Store::open(&self.path("store"), 1 << 26).unwrap().0;
        let proven = store
            .attach_witness(Witness::open(&self.path("memory"), &self.path("store"), "n0", writer).unwrap());
        (store, proven)
    }
}

#[test]
fn each_process_is_proven_to_the_next_however_much_it_wrote() {
    let machine = Machine::new();
    // Forty groups fill several journals.
    for (writer, groups) in (0u64..).zip([0, 1, 0, 40, 0]) {
        let (mut store, proven) = machine.start(writer);
        assert_eq!(proven, writer.checked_sub(1));
        (0..groups).for_each(|label| store.write(&[record(label, 100, label)]).unwrap());
        store.free(&record(0, 100, 0).label);
    }
}

#[test]
fn a_process_that_is_killed_at_any_write_or_sync_is_proven_to_the_next() {
    let mut in_a_new_journal = 0;
    // Forty groups fill several journals.
    for calls in 0..200 {
        let (machine, disk) = (Machine::new(), Arc::new(FrailDisk::default()));
        let start = |writer| {
            let mut store = Store::on(disk.clone(), 1 << 26).unwrap().0;
            let witness = Witness::open(&machine.path("memory"), machine.0.path(), "n0", writer).unwrap();
            (store.attach_witness(witness), store)
        };
        let mut store = start(1).1;
        store.write(&[record(0, 100, 0)]).unwrap();
        disk.state().calls_left = Some(calls);
        let _ = (1..40).try_for_each(|label| store.write(&[record(label, 100, label)]));
        let synced = store.generation();
        drop(store);
        disk.state().calls_left = None;
        let (proven, store) = start(2);
        assert_eq!(proven, Some(1), "after {calls} calls");
        in_a_new_journal += u32::from(store.generation() > synced);
    }
    assert!(in_a_new_journal > 0, "no process was killed between the write of a journal and its sync");
}

#[test]
fn a_store_that_lacks_only_the_last_record_is_not_proven() {
    let last = record(2, 100, 2);
    for harm in ["old copy", "emptied", "last payload changed", "reboot"] {
        let machine = Machine::new();
        let (mut store, path) = (machine.start(1).0, machine.path("store/blocks"));
        store.write(&[record(1, 100, 1)]).unwrap();
        let old = fs::read(&path).unwrap();
        store.write(std::slice::from_ref(&last)).unwrap();
        drop(store);
        match harm {
            "old copy" => fs::write(&path, old).unwrap(),
            "emptied" => fs::remove_file(&path).unwrap(),
            "reboot" => fs::remove_dir_all(machine.path("memory")).unwrap(),
            _ => {
                let mut bytes = fs::read(&path).unwrap();
                let at = bytes.windows(100).position(|it| it == last.payload).unwrap();
                bytes[at] ^= 1;
                fs::write(&path, bytes).unwrap();
            }
        }
        assert_eq!(machine.start(2).1, None, "{harm}");
    }
}

#[test]
fn a_process_that_still_runs_vouches_for_no_other() {
    let machine = Machine::new();
    let _running = machine.start(1);
    assert!(Witness::open(&machine.path("memory"), &machine.path("store"), "n0", 2).is_err());
}

#[test]
fn a_folder_that_others_can_write_to_is_refused() {
    let machine = Machine::new();
    machine.start(1);
    fs::set_permissions(machine.path("memory"), fs::Permissions::from_mode(0o777)).unwrap();
    assert!(Witness::open(&machine.path("memory"), &machine.path("store"), "n0", 2).is_err());
}

#[test]
fn a_witness_is_removed_only_once_its_store_has_gone() {
    let machine = Machine::new();
    let witnesses_left = || {
        Witness::remove_orphans(&machine.path("memory"));
        fs::read_dir(machine.path("memory")).unwrap().count()
    };
    machine.start(1);
    assert_eq!(witnesses_left(), 1);
    fs::remove_dir_all(machine.path("store")).unwrap();
    assert_eq!(witnesses_left(), 0);
}

#[test]
fn a_process_with_other_mounts_keeps_the_witness_of_a_store_that_it_cannot_see() {
    let machine = Machine::new();
    machine.start(1);
    fs::rename(machine.path("store"), machine.path("hidden")).unwrap();
    Witness::remove_orphans_of(&machine.path("memory"), Some(0));
    fs::rename(machine.path("hidden"), machine.path("store")).unwrap();
    assert_eq!(machine.start(2).1, Some(1));
}

#[test]
fn a_process_that_sees_another_folder_above_the_store_keeps_its_witness() {
    let machine = Machine::new();
    let start = |writer| {
        let mut store = Store::open(&machine.path("data/store"), 1 << 26).unwrap().0;
        store.attach_witness(
            Witness::open(&machine.path("memory"), &machine.path("data/store"), "n0", writer).unwrap(),
        )
    };
    start(1);
    // As in another container, which has been given the number of the first one's namespace.
    fs::rename(machine.path("data"), machine.path("hidden")).unwrap();
    fs::create_dir(machine.path("data")).unwrap();
    Witness::remove_orphans(&machine.path("memory"));
    fs::rename(machine.path("hidden"), machine.path("data")).unwrap();
    assert_eq!(start(2), Some(1));
}

#[test]
fn nodes_whose_stores_have_the_same_path_each_have_a_witness() {
    let machine = Machine::new();
    machine.start(1);
    let _neighbour = Witness::open(&machine.path("memory"), &machine.path("store"), "n1", 7).unwrap();
    assert_eq!(machine.start(2).1, Some(1));
}

#[test]
fn the_witness_of_an_older_release_still_proves_its_store() {
    let machine = Machine::new();
    machine.start(1);
    let witness = fs::read_dir(machine.path("memory")).unwrap().next().unwrap().unwrap();
    let unnamed = machine.path("memory").join(&witness.file_name().to_str().unwrap()[..8]);
    fs::rename(witness.path(), unnamed).unwrap();
    assert_eq!([2, 3].map(|writer| machine.start(writer).1), [Some(1), Some(2)]);
}
