use retune_formats::history::{GuestRecord, History, Version};
use retune_graph::Position;

fn history(horizon: u64, froms: &[u64]) -> History {
    let version = |&from| Version {
        table: "gains".into(),
        from: Position(from),
        blake3: from.to_string(),
        origin: "".into(),
        alias: None,
    };
    let (run, program, defines) = Default::default();
    History {
        run,
        program,
        defines,
        horizon: Some(Position(horizon)),
        removed: Vec::new(),
        guests: Vec::new(),
        versions: froms.iter().map(version).collect(),
    }
}

#[test]
fn a_saved_history_supplies_what_the_controller_forgot_if_nothing_can_lie_between() {
    let mut now = history(90, &[20, 30, 80]);
    assert!(!now.extend_back(&history(15, &[0, 10]), Some(Position(15))));
    assert!(now.extend_back(&history(25, &[0, 10, 20, 30]), Some(Position(10))));
    assert_eq!(now.versions, history(90, &[0, 10, 20, 30, 80]).versions);
}

#[test]
fn a_table_that_the_controller_has_wholly_forgotten_stays_in_the_history() {
    let (mut earlier, mut now) = (history(25, &[0, 10]), history(50, &[0, 10]));
    let retired = Version { table: "guest.gains".into(), ..earlier.versions[1].clone() };
    earlier.versions.push(retired.clone());
    assert!(!now.extend_back(&earlier, Some(Position(30))), "it may have had a later version");
    assert!(now.extend_back(&earlier, Some(Position(10))));
    assert!(now.of("guest.gains").eq([&retired]) && now.versions.len() == 3);
}

#[test]
fn a_guest_keeps_its_versions_when_its_name_is_used_again() {
    let with_guest = |id: &str, froms: &[u64]| {
        let mut history = history(100, froms);
        history.versions.iter_mut().for_each(|it| (it.table, it.origin) = ("scan.gains".into(), id.into()));
        let (alias, program, defines, from, is_aligned) = Default::default();
        history.guests = vec![GuestRecord {
            taps: Vec::new(),
            id: id.into(),
            name: "scan".into(),
            alias,
            program,
            defines,
            from,
            is_aligned,
            rates: Vec::new(),
        }];
        history
    };
    let mut saved = with_guest("a", &[0, 10]);
    for (id, froms) in [("b", &[0][..]), ("b", &[0, 50]), ("c", &[0])] {
        let mut now = with_guest(id, froms);
        assert!(now.extend_back(&saved, None));
        saved = now;
    }
    assert_eq!(saved.removed, ["scan#2.gains", "scan.gains"], "only the last still runs");
    let owned = saved.guests.iter().map(|guest| {
        let versions = saved.versions.iter().filter(|it| guest.owns(it));
        (guest.unique_name(), String::from_iter(versions.map(|it| it.origin.as_str())))
    });
    assert_eq!(
        Vec::from_iter(owned),
        [("scan", "aa".into()), ("scan#2", "bb".into()), ("scan#3", "c".into())]
    );
}
